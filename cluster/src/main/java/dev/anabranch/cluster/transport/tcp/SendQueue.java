package dev.anabranch.cluster.transport.tcp;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.PeerNetwork;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The frames that wait for a connection. Any thread adds; the connection's loop removes. */
final class SendQueue {
  /** The queue accepts frames while it holds less than this, so any single frame fits. */
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  /** Further space for small frames, so that a burst of large responses drops no other call. */
  private static final int SMALL_FRAME_RESERVE_BYTES = 16 << 20;

  private static final int MAX_SMALL_FRAME_BYTES = 256 << 10;
  private static final int PRIORITY_FRAME_RESERVE_BYTES = 4 << 20;
  private static final int BATCH_BYTES = 64 << 10;

  private final Queue<ByteString> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  boolean offerFrame(ByteString frame) {
    int reserveBytes = frame.size() <= MAX_SMALL_FRAME_BYTES ? SMALL_FRAME_RESERVE_BYTES : 0;
    if (frame.size() <= PeerNetwork.MAX_PRIORITY_FRAME_BYTES) {
      reserveBytes += PRIORITY_FRAME_RESERVE_BYTES;
    }
    if (queuedBytes.get() >= MAX_QUEUED_BYTES + reserveBytes) {
      return false;
    }
    queuedBytes.addAndGet(getEncodedSize(frame));
    return frames.add(frame);
  }

  @Nullable ByteString pollFrame() {
    ByteString frame = frames.poll();
    if (frame != null) {
      queuedBytes.addAndGet(-getEncodedSize(frame));
    }
    return frame;
  }

  /** Encodes the next frames into one buffer, or returns null if there is none. */
  @Nullable ByteBuf pollBatch(ByteBufAllocator allocator) {
    ByteString first = frames.peek();
    if (first == null) {
      return null;
    }
    int capacity = Math.max(getEncodedSize(first), (int) Math.min(queuedBytes.get(), BATCH_BYTES));
    ByteBuf batch = allocator.ioBuffer(capacity);
    for (ByteString frame = first;
        frame != null && getEncodedSize(frame) <= batch.writableBytes();
        frame = frames.peek()) {
      encodeFrame(frame, batch);
      pollFrame();
    }
    return batch;
  }

  static ByteBuf encodeFrame(ByteString frame, ByteBuf target) {
    target.writeInt(frame.size()).ensureWritable(frame.size());
    frame.copyTo(target.internalNioBuffer(target.writerIndex(), frame.size()));
    return target.writerIndex(target.writerIndex() + frame.size());
  }

  private static int getEncodedSize(ByteString frame) {
    return Integer.BYTES + frame.size();
  }
}
