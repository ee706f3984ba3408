package dev.anabranch.server.api.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.writeFrameHeader;
import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;

import com.google.protobuf.ByteString;
import dev.anabranch.server.api.http2.ServerStream.ResponseState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Writes the frames of one connection, and flushes once per cycle of its loop.
 *
 * <p>A small response is one buffer and one promise. What the socket or a flow control window
 * cannot take stays in its stream, and the waiting streams take turns.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FrameOutput {
  /** The size of one stream's turn. */
  private static final int MAX_WRITE_BYTES = 4 * DEFAULT_MAX_FRAME_SIZE;

  /** Two blocks of indexed headers, and the frame headers of one turn. */
  private static final int WRITE_OVERHEAD_BYTES = 80;

  /** A client that reads nothing could otherwise fill the memory with acknowledgements. */
  private static final int MAX_BLOCKED_CONTROL_FRAME_COUNT = 10_000;

  /** Longer values, such as error messages, would evict the constant headers from HPACK's table. */
  private static final int MAX_INDEXED_VALUE_LENGTH = 16;

  private final ChannelHandlerContext context;
  private final Http2ServerConnection connection;
  private final DefaultHttp2HeadersEncoder headersEncoder =
      new DefaultHttp2HeadersEncoder(
          (_, value) -> value.length() > MAX_INDEXED_VALUE_LENGTH,
          /* ignoreMaxHeaderListSize= */ true);
  private final DefaultHttp2FrameWriter controlWriter = new DefaultHttp2FrameWriter(headersEncoder);
  private final SequencedSet<ServerStream> socketWaiters = new LinkedHashSet<>();
  private final SequencedSet<ServerStream> windowWaiters = new LinkedHashSet<>();
  private final Runnable flushTask = this::flushFrames;
  private int sendWindow = DEFAULT_WINDOW_SIZE;
  private int blockedControlFrameCount;
  private long responseWriteCount;
  private boolean isFlushScheduled;

  FrameOutput(ChannelHandlerContext context, Http2ServerConnection connection) {
    this.context = context;
    this.connection = connection;
  }

  /** Changes whenever a part of a response is written. */
  long getResponseWriteCount() {
    return responseWriteCount;
  }

  void writeSettings(Http2Settings settings) {
    controlWriter.writeSettings(context, settings, prepareControlFrame());
  }

  void acknowledgeSettings(Http2Settings settings) throws Http2Exception {
    Long tableBytes = settings.headerTableSize();
    if (tableBytes != null) {
      // The table never grows, so that a client cannot choose its memory.
      headersEncoder.maxHeaderTableSize(Math.min(tableBytes, headersEncoder.maxHeaderTableSize()));
    }
    controlWriter.writeSettingsAck(context, prepareControlFrame());
  }

  void writePing(boolean isAcknowledgement, long payload) {
    controlWriter.writePing(context, isAcknowledgement, payload, prepareControlFrame());
  }

  void writeWindowUpdate(int streamId, int byteCount) {
    controlWriter.writeWindowUpdate(context, streamId, byteCount, prepareControlFrame());
  }

  void writeReset(int streamId, Http2Error error) {
    controlWriter.writeRstStream(context, streamId, error.code(), prepareControlFrame());
  }

  void writeGoAway(int lastStreamId, Http2Error error, String reason) {
    ByteBuf debugData = ByteBufUtil.writeUtf8(context.alloc(), reason);
    controlWriter.writeGoAway(
        context, lastStreamId, error.code(), debugData, prepareControlFrame());
  }

  void addConnectionWindow(int byteCount) throws Http2Exception {
    if ((long) sendWindow + byteCount > Integer.MAX_VALUE) {
      throw Http2Exception.connectionError(
          FLOW_CONTROL_ERROR, "The connection's window overflows.");
    }
    sendWindow += byteCount;
    resumeWaiters();
  }

  /** Returns false if the window would overflow. A new setting can make {@code delta} negative. */
  boolean tryAddStreamWindow(ServerStream stream, int delta) {
    if ((long) stream.sendWindow + delta > Integer.MAX_VALUE) {
      return false;
    }
    stream.sendWindow += delta;
    if (!stream.pendingData.isEmpty()) {
      windowWaiters.add(stream);
      resumeWaiters();
    }
    return true;
  }

  /** Call it when a window has grown, or the socket has become writable. */
  void resumeWaiters() {
    if (!socketWaiters.isEmpty() || !windowWaiters.isEmpty()) {
      scheduleFlush();
    }
  }

  void discardResponse(ServerStream stream) {
    stream.pendingData = ByteString.EMPTY;
    socketWaiters.remove(stream);
    windowWaiters.remove(stream);
  }

  /** Writes the next part of the response, or makes {@code stream} wait. */
  void writeResponse(ServerStream stream) {
    if (hasSocketCapacity()) {
      writeTurn(stream);
    } else {
      socketWaiters.add(stream);
    }
  }

  void closeAfterFlush() {
    context.flush();
    context.close();
  }

  void releaseMemory() {
    controlWriter.close();
  }

  private void writeTurn(ServerStream stream) {
    if (stream.responseState == ResponseState.WRITTEN
        || stream.responseState == ResponseState.CLOSED) {
      return;
    }
    ByteString data = stream.pendingData;
    int byteCount =
        Math.clamp(
            Math.min(sendWindow, stream.sendWindow), 0, Math.min(data.size(), MAX_WRITE_BYTES));
    boolean isLast = byteCount == data.size() && stream.responseState == ResponseState.ENDING;
    sendWindow -= byteCount;
    stream.sendWindow -= byteCount;
    stream.pendingData = byteCount == data.size() ? ByteString.EMPTY : data.substring(byteCount);
    if (!stream.pendingData.isEmpty() && stream.sendWindow > 0) {
      windowWaiters.add(stream);
    }
    if (byteCount == 0 && !isLast && stream.pendingHeaders == null) {
      return;
    }
    ByteBuf frames = encodeFrames(stream, data.substring(0, byteCount), isLast);
    responseWriteCount++;
    scheduleFlush();
    if (isLast) {
      stream.responseState = ResponseState.WRITTEN;
      context
          .write(frames)
          .addListener(
              result -> connection.getStreams().finishResponse(stream, result.isSuccess()));
    } else {
      context.write(frames, context.voidPromise());
    }
  }

  /** Netty's frame writer would use two buffers and three promises for each frame. */
  private ByteBuf encodeFrames(ServerStream stream, ByteString data, boolean isLast) {
    ByteBuf frames = context.alloc().ioBuffer(data.size() + WRITE_OVERHEAD_BYTES);
    if (stream.pendingHeaders != null) {
      encodeHeaders(frames, stream.id, stream.pendingHeaders, /* endsStream= */ false);
      stream.pendingHeaders = null;
    }
    Http2Headers trailers = isLast ? stream.pendingTrailers : null;
    boolean endsWithData = isLast && trailers == null;
    int offset = 0;
    while (data.size() - offset > DEFAULT_MAX_FRAME_SIZE) {
      ByteString part = data.substring(offset, offset + DEFAULT_MAX_FRAME_SIZE);
      encodeData(frames, stream.id, part, /* endsStream= */ false);
      offset += DEFAULT_MAX_FRAME_SIZE;
    }
    if (offset < data.size() || endsWithData) {
      encodeData(frames, stream.id, data.substring(offset), endsWithData);
    }
    if (trailers != null) {
      encodeHeaders(frames, stream.id, trailers, /* endsStream= */ true);
    }
    return frames;
  }

  private static void encodeData(
      ByteBuf frames, int streamId, ByteString data, boolean endsStream) {
    var flags = new Http2Flags().endOfStream(endsStream);
    writeFrameHeader(frames, data.size(), Http2FrameTypes.DATA, flags, streamId);
    int index = frames.ensureWritable(data.size()).writerIndex();
    data.copyTo(frames.internalNioBuffer(index, data.size()));
    frames.writerIndex(index + data.size());
  }

  private void encodeHeaders(
      ByteBuf frames, int streamId, Http2Headers headers, boolean endsStream) {
    int frameIndex = frames.writerIndex();
    var flags = new Http2Flags().endOfHeaders(true).endOfStream(endsStream);
    writeFrameHeader(frames, 0, Http2FrameTypes.HEADERS, flags, streamId);
    try {
      headersEncoder.encodeHeaders(streamId, headers, frames);
    } catch (Http2Exception failure) {
      throw new IllegalStateException("cannot encode the headers of stream " + streamId, failure);
    }
    frames.setMedium(frameIndex, frames.writerIndex() - frameIndex - FRAME_HEADER_LENGTH);
  }

  /** Writes that are not flushed count against the channel's limit too. */
  private boolean hasSocketCapacity() {
    if (!context.channel().isWritable()) {
      context.flush();
    }
    return context.channel().isWritable();
  }

  private ChannelPromise prepareControlFrame() {
    blockedControlFrameCount = hasSocketCapacity() ? 0 : blockedControlFrameCount + 1;
    if (blockedControlFrameCount == MAX_BLOCKED_CONTROL_FRAME_COUNT) {
      context.close();
    }
    scheduleFlush();
    return context.newPromise();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      connection.runOnLoop(flushTask);
    }
  }

  private void flushFrames() {
    while (hasSocketCapacity() && hasReadyWaiter()) {
      writeTurn((socketWaiters.isEmpty() ? windowWaiters : socketWaiters).removeFirst());
    }
    isFlushScheduled = false;
    context.flush();
  }

  private boolean hasReadyWaiter() {
    return !socketWaiters.isEmpty() || (sendWindow > 0 && !windowWaiters.isEmpty());
  }
}
