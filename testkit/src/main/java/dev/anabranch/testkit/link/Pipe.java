package dev.anabranch.testkit.link;

import dev.anabranch.cluster.runtime.NettyFutures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a relayed connection. Confined to the connection's event loop.
 *
 * <p>While the pipe is blocked, bytes and the end of the stream wait, as in a TCP sender's buffer.
 * They arrive when it is unblocked, with two exceptions that reset the connection instead: the
 * sender has closed meanwhile, or the buffer has filled up. Either can mean that the sender was
 * killed, and what a killed node had not delivered must stay stranded.
 */
final class Pipe {
  private static final int BUFFER_LIMIT_BYTES = 4 << 20;

  private record Chunk(ByteBuf bytes, long arrivalNanos) {}

  private final EventLoop loop;
  private final TcpModel tcpModel;
  private final Queue<Chunk> chunks = new ArrayDeque<>();
  private @Nullable Channel sender;
  private @Nullable Channel receiver;
  private LinkProfile profile = LinkProfile.IDEAL;
  private int bufferedBytes;
  private boolean blocked;
  private boolean ended;
  private boolean deliveryScheduled;

  Pipe(EventLoop loop, TcpModel tcpModel) {
    this.loop = loop;
    this.tcpModel = tcpModel;
  }

  void setSender(Channel channel) {
    sender = channel;
  }

  void setReceiver(Channel channel) {
    receiver = channel;
    channel.closeFuture().addListener(_ -> deliverArrivedChunks());
    deliverArrivedChunks();
  }

  void setConditions(LinkProfile newProfile, boolean newBlocked) {
    profile = newProfile;
    blocked = newBlocked;
    deliverArrivedChunks();
  }

  /** Takes ownership of {@code bytes}. The caller then calls {@link #deliverArrivedChunks}. */
  void enqueueBytes(ByteBuf bytes) {
    if (ended) {
      bytes.release();
      return;
    }
    int byteCount = bytes.readableBytes();
    bufferedBytes += byteCount;
    chunks.add(
        new Chunk(bytes, tcpModel.computeArrivalNanos(System.nanoTime(), byteCount, profile)));
  }

  /** Closes the receiver after the buffered bytes have arrived. */
  void endStream() {
    ended = true;
    deliverArrivedChunks();
  }

  void deliverArrivedChunks() {
    if (blocked) {
      if (ended || bufferedBytes >= BUFFER_LIMIT_BYTES) {
        discardChunks();
      }
    } else if (receiver != null && receiver.isActive()) {
      writeArrivedChunks(receiver);
    } else if (receiver != null) {
      discardChunks();
    }
    if (sender != null && sender.isActive()) {
      sender.config().setAutoRead(!ended && bufferedBytes < BUFFER_LIMIT_BYTES);
    }
  }

  /** Releases the buffered bytes and ends the stream. */
  void discardChunks() {
    chunks.forEach(chunk -> chunk.bytes().release());
    chunks.clear();
    bufferedBytes = 0;
    ended = true;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise fails through exceptionCaught.
  private void writeArrivedChunks(Channel channel) {
    long nowNanos = System.nanoTime();
    while (!chunks.isEmpty() && channel.isWritable()) {
      long remainingNanos = chunks.element().arrivalNanos() - nowNanos;
      if (remainingNanos > 0) {
        scheduleDelivery(remainingNanos);
        break;
      }
      ByteBuf bytes = chunks.remove().bytes();
      bufferedBytes -= bytes.readableBytes();
      channel.write(bytes, channel.voidPromise());
    }
    if (ended && chunks.isEmpty()) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else {
      channel.flush();
    }
  }

  private void scheduleDelivery(long delayNanos) {
    if (!deliveryScheduled) {
      deliveryScheduled = true;
      NettyFutures.logFailure(
          loop.schedule(
              () -> {
                deliveryScheduled = false;
                deliverArrivedChunks();
              },
              delayNanos,
              TimeUnit.NANOSECONDS));
    }
  }
}
