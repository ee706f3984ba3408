package dev.anabranch.server.api.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** One request and its response. Confined to the connection's loop. */
public abstract class ServerStream {
  /** A request of up to this size needs no {@link #openReceiveWindow}. */
  public static final int INITIAL_WINDOW_BYTES = DEFAULT_WINDOW_SIZE;

  static final long NO_CONTENT_LENGTH = Long.MIN_VALUE;

  // The state of the request, which StreamTable maintains.
  int id;
  int receiveWindow = INITIAL_WINDOW_BYTES;
  long missingContentBytes = NO_CONTENT_LENGTH;
  boolean hasRequestEnded;
  boolean hasDeadline;
  long deadlineNanos;

  // The part of the response that FrameOutput has yet to write.
  int sendWindow;
  @Nullable Http2Headers pendingHeaders;
  ByteString pendingData = ByteString.EMPTY;
  @Nullable Http2Headers pendingTrailers;
  ResponseState responseState = ResponseState.IDLE;

  private final Http2ServerConnection connection;

  enum ResponseState {
    IDLE,
    STARTED,
    /** The response is complete, and a part of it is pending. */
    ENDING,
    /** The last frame waits for the socket. */
    WRITTEN,
    /** {@link #handleClose} has been called. */
    CLOSED
  }

  protected ServerStream(Http2ServerConnection connection) {
    this.connection = connection;
  }

  /** Called first. {@code headers} is valid only during the call. */
  protected abstract void readHeaders(RequestHeaders headers);

  /** Called until the response has ended. {@code data} is valid only during the call. */
  protected abstract void readData(ByteBuf data, boolean isLast);

  /**
   * Called if the timeout passes before the response has started. Otherwise the stream is reset.
   */
  protected abstract void handleTimeout();

  /** Called once. {@code isSent} is true if the socket has taken the response's last frame. */
  protected abstract void handleClose(boolean isSent);

  protected final void setTimeout(long timeoutNanos) {
    connection.getStreams().setTimeout(this, timeoutNanos);
  }

  /** Lets the client send at least {@code byteCount} further bytes. */
  protected final void openReceiveWindow(int byteCount) {
    if (receiveWindow < byteCount && !hasResponseEnded()) {
      int newWindow = Math.max(byteCount, INITIAL_WINDOW_BYTES);
      connection.getOutput().writeWindowUpdate(id, newWindow - receiveWindow);
      receiveWindow = newWindow;
    }
  }

  protected final boolean hasResponseStarted() {
    return responseState != ResponseState.IDLE;
  }

  /** Returns whether the response is complete or the stream was reset. */
  protected final boolean hasResponseEnded() {
    return responseState != ResponseState.IDLE && responseState != ResponseState.STARTED;
  }

  /** Adds to the response. {@code headers} applies only to the first addition. */
  protected final void appendData(Http2Headers headers, ByteString data) {
    if (responseState == ResponseState.IDLE) {
      responseState = ResponseState.STARTED;
      pendingHeaders = headers;
    }
    pendingData = pendingData.concat(data);
  }

  /** Sends what has been appended. */
  protected final void sendData() {
    connection.getOutput().writeResponse(this);
  }

  /** Sends what has been appended, and {@code trailers}, which must fit into one frame. */
  protected final void endResponse(@Nullable Http2Headers trailers) {
    responseState = ResponseState.ENDING;
    pendingTrailers = trailers;
    sendData();
  }
}
