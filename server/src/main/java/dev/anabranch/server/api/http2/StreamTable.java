package dev.anabranch.server.api.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.STREAM_CLOSED;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import dev.anabranch.server.api.http2.ServerStream.ResponseState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The open streams of one connection, with their states and deadlines. Confined to its loop, except
 * for {@link #listStreams}.
 */
final class StreamTable {
  static final int MAX_STREAM_COUNT = 10_000;

  /** One timer serves all deadlines, and visits every stream at most this often. */
  private static final long MIN_EXPIRY_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final Http2ServerConnection connection;
  private final FrameOutput output;
  private final EventExecutor loop;
  private final IntObjectHashMap<ServerStream> streamsById = new IntObjectHashMap<>();
  private int initialSendWindow = DEFAULT_WINDOW_SIZE;
  private int lastStreamId;
  private int lastAcceptedStreamId;

  /** Null while new streams are accepted. */
  private @Nullable Runnable drainHandler;

  /** Frames that were in flight when this side reset their stream are no error. */
  private int maxResetStreamId;

  private @Nullable Future<?> expiryTimer;
  private long expiryNanos;

  StreamTable(Http2ServerConnection connection, FrameOutput output, EventExecutor loop) {
    this.connection = connection;
    this.output = output;
    this.loop = loop;
  }

  synchronized List<ServerStream> listStreams() {
    return List.copyOf(streamsById.values());
  }

  int getLastAcceptedStreamId() {
    return lastAcceptedStreamId;
  }

  /** Refuses new streams, and runs {@code drainHandler} after the last open one. */
  void drainStreams(Runnable drainHandler) {
    this.drainHandler = drainHandler;
    reportIfDrained();
  }

  /**
   * Ends the streams whose last frame is not written. It sends no reset, which gRPC clients would
   * not retry: they fail these calls when the connection closes.
   */
  void abortIncompleteResponses() {
    maxResetStreamId = Math.max(maxResetStreamId, lastStreamId);
    listStreams().stream()
        .filter(stream -> stream.responseState != ResponseState.WRITTEN)
        .forEach(this::abortStream);
  }

  void readHeaders(int streamId, RequestHeaders headers, boolean isLast) throws Http2Exception {
    if (streamId > lastStreamId && streamId % 2 == 1) {
      openStream(streamId, headers, isLast);
      return;
    }
    ServerStream stream = findStream(streamId);
    if (stream == null) {
      if (streamId > maxResetStreamId) {
        throw connectionError(STREAM_CLOSED, "Stream %d is closed.", streamId);
      }
    } else if (!stream.hasRequestEnded && !(isLast && headers.isValidTrailers())) {
      resetStream(streamId, PROTOCOL_ERROR);
    } else {
      readData(streamId, Unpooled.EMPTY_BUFFER, 0, isLast);
    }
  }

  void readData(int streamId, ByteBuf data, int paddingBytes, boolean isLast)
      throws Http2Exception {
    ServerStream stream = findStream(streamId);
    if (stream == null || stream.hasRequestEnded) {
      if (stream != null || streamId > maxResetStreamId) {
        resetStream(streamId, STREAM_CLOSED);
      }
      return;
    }
    stream.receiveWindow -= data.readableBytes() + paddingBytes;
    if (stream.receiveWindow < 0) {
      resetStream(streamId, FLOW_CONTROL_ERROR);
      return;
    }
    if (stream.missingContentBytes != ServerStream.NO_CONTENT_LENGTH) {
      stream.missingContentBytes -= data.readableBytes();
      if (stream.missingContentBytes < 0 || (isLast && stream.missingContentBytes > 0)) {
        resetStream(streamId, PROTOCOL_ERROR);
        return;
      }
    }
    stream.hasRequestEnded = isLast;
    if (!stream.hasResponseEnded()) {
      stream.readData(data, isLast);
    }
    removeIfFinished(stream);
  }

  void readReset(int streamId) throws Http2Exception {
    ServerStream stream = findStream(streamId);
    if (stream != null) {
      abortStream(stream);
    }
  }

  void readWindowUpdate(int streamId, int byteCount) throws Http2Exception {
    ServerStream stream = findStream(streamId);
    if (stream != null && !output.tryAddStreamWindow(stream, byteCount)) {
      resetStream(streamId, FLOW_CONTROL_ERROR);
    }
  }

  void setInitialSendWindow(int byteCount) throws Http2Exception {
    int delta = byteCount - initialSendWindow;
    initialSendWindow = byteCount;
    for (ServerStream stream : listStreams()) {
      if (!output.tryAddStreamWindow(stream, delta)) {
        throw connectionError(FLOW_CONTROL_ERROR, "The window of stream %d overflows.", stream.id);
      }
    }
  }

  void resetStream(int streamId, Http2Error error) {
    maxResetStreamId = Math.max(maxResetStreamId, streamId);
    output.writeReset(streamId, error);
    ServerStream stream = streamsById.get(streamId);
    if (stream != null) {
      abortStream(stream);
    }
  }

  /** Called when the write of the response's last frame has completed. */
  void finishResponse(ServerStream stream, boolean isSent) {
    closeResponse(stream, isSent);
    removeIfFinished(stream);
  }

  void abortStreams() {
    listStreams().forEach(this::abortStream);
    if (expiryTimer != null) {
      expiryTimer.cancel(false);
    }
  }

  void setTimeout(ServerStream stream, long timeoutNanos) {
    long nowNanos = loop.ticker().nanoTime();
    stream.hasDeadline = true;
    stream.deadlineNanos = nowNanos + timeoutNanos;
    scheduleExpiry(stream.deadlineNanos, nowNanos);
  }

  private void openStream(int streamId, RequestHeaders headers, boolean isLast)
      throws Http2Exception {
    lastStreamId = streamId;
    if (drainHandler != null || streamsById.size() >= MAX_STREAM_COUNT) {
      resetStream(streamId, Http2Error.REFUSED_STREAM);
      return;
    }
    if (!headers.isValidRequest()) {
      resetStream(streamId, PROTOCOL_ERROR);
      return;
    }
    lastAcceptedStreamId = streamId;
    ServerStream stream = connection.createStream(headers);
    stream.id = streamId;
    stream.sendWindow = initialSendWindow;
    String contentLength = headers.getValue("content-length");
    if (!contentLength.isEmpty()) {
      stream.missingContentBytes = Objects.requireNonNullElse(Longs.tryParse(contentLength), -1L);
    }
    synchronized (this) {
      streamsById.put(streamId, stream);
    }
    stream.readHeaders(headers);
    if (isLast) {
      readData(streamId, Unpooled.EMPTY_BUFFER, 0, /* isLast= */ true);
    }
  }

  /** Returns null for a stream that has closed, and throws for one that was never opened. */
  private @Nullable ServerStream findStream(int streamId) throws Http2Exception {
    if (streamId > lastStreamId || streamId % 2 == 0) {
      throw connectionError(PROTOCOL_ERROR, "Stream %d is idle.", streamId);
    }
    return streamsById.get(streamId);
  }

  /** The rest of a request that was answered early is dropped until its window is used up. */
  private void removeIfFinished(ServerStream stream) {
    if (stream.responseState != ResponseState.CLOSED) {
      return;
    }
    if (stream.hasRequestEnded) {
      removeStream(stream);
    } else if (stream.receiveWindow == 0 && streamsById.containsKey(stream.id)) {
      resetStream(stream.id, Http2Error.NO_ERROR);
    }
  }

  private void abortStream(ServerStream stream) {
    output.discardResponse(stream);
    closeResponse(stream, /* isSent= */ false);
    removeStream(stream);
  }

  private static void closeResponse(ServerStream stream, boolean isSent) {
    if (stream.responseState != ResponseState.CLOSED) {
      stream.responseState = ResponseState.CLOSED;
      stream.handleClose(isSent);
    }
  }

  private void removeStream(ServerStream stream) {
    synchronized (this) {
      streamsById.remove(stream.id);
    }
    reportIfDrained();
  }

  private void reportIfDrained() {
    if (drainHandler != null && streamsById.isEmpty()) {
      connection.runOnLoop(drainHandler);
    }
  }

  private void scheduleExpiry(long deadlineNanos, long nowNanos) {
    long delayNanos = Math.max(deadlineNanos - nowNanos, MIN_EXPIRY_INTERVAL_NANOS);
    if (expiryTimer != null) {
      if (expiryNanos - nowNanos <= delayNanos) {
        return;
      }
      expiryTimer.cancel(false);
    }
    expiryNanos = nowNanos + delayNanos;
    expiryTimer = loop.schedule(this::expireStreams, delayNanos, NANOSECONDS);
  }

  private void expireStreams() {
    expiryTimer = null;
    long nowNanos = loop.ticker().nanoTime();
    for (ServerStream stream : listStreams()) {
      if (!stream.hasDeadline || !streamsById.containsKey(stream.id)) {
        continue;
      }
      if (stream.deadlineNanos - nowNanos > 0) {
        scheduleExpiry(stream.deadlineNanos, nowNanos);
      } else if (stream.hasResponseStarted()) {
        boolean isSent = stream.responseState == ResponseState.CLOSED;
        resetStream(stream.id, isSent ? Http2Error.NO_ERROR : Http2Error.CANCEL);
      } else {
        stream.hasDeadline = false;
        stream.handleTimeout();
      }
    }
  }
}
