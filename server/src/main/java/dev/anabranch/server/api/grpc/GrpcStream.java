package dev.anabranch.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import com.google.rpc.Status;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.http2.RequestHeaders;
import dev.anabranch.server.api.http2.ServerStream;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The messages and the status of one gRPC call, within its connection's {@link BufferBudget}s.
 * Confined to the connection's loop. An {@link ApiException} from a subclass ends the call.
 */
abstract class GrpcStream extends ServerStream {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrpcStream.class);

  /** The compression flag and the length that precede a message. */
  private static final int PREFIX_BYTES = 5;

  /** The headers and trailers of a response. */
  private static final int RESPONSE_OVERHEAD_BYTES = 64;

  /** Exceeds the age of any connection. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final int MAX_QUOTED_HEADER_LENGTH = 100;
  private static final byte[] NO_BYTES = {};

  final GrpcConnection connection;
  private boolean isGzipEncoded;
  private long prefix;
  private int prefixByteCount;
  private byte[] message = NO_BYTES;
  private int messageByteCount;
  private int chargedRequestBytes;
  private long chargedResponseBytes;
  private @Nullable ReceiveReservation receiveReservation;

  GrpcStream(GrpcConnection connection) {
    super(connection);
    this.connection = connection;
  }

  /** {@code timeoutNanos} can be {@link GrpcHeaders#NO_TIMEOUT}. */
  abstract void startCall(RequestHeaders headers, long timeoutNanos);

  abstract void readMessage(RequestFrame frame);

  /** Called when the client has sent its last message, unless the response has ended. */
  abstract void endRequest();

  /** Called once, also without {@link #startCall}. See {@link #handleClose}. */
  abstract void endCall(boolean isSent);

  @Override
  protected final void readHeaders(RequestHeaders headers) {
    String method = headers.getValue(":method");
    String contentType = headers.getValue("content-type");
    if (!method.equals("POST")) {
      sendHttpError(405, "Method '%s' is not supported".formatted(truncateValue(method)));
    } else if (!isGrpcType(contentType)) {
      sendHttpError(
          415, "Content-Type '%s' is not supported".formatted(truncateValue(contentType)));
    } else {
      try {
        readCallHeaders(headers);
      } catch (RuntimeException failure) {
        sendFailure(failure);
      }
    }
  }

  @Override
  protected final void readData(ByteBuf data, boolean isLast) {
    try {
      while (data.isReadable() && !hasResponseEnded()) {
        readMessagePart(data);
      }
      if (hasResponseEnded()) {
        return;
      }
      if (!isLast) {
        requestMoreBytes();
      } else if (prefixByteCount > 0) {
        throw new ApiException(Code.INTERNAL, "The request ends inside a message.");
      } else {
        endRequest();
      }
    } catch (RuntimeException failure) {
      sendFailure(failure);
    }
  }

  @Override
  protected void handleTimeout() {
    sendError(new ApiException(Code.DEADLINE_EXCEEDED, "The call's deadline has passed."));
  }

  @Override
  protected final void handleClose(boolean isSent) {
    releaseRequest();
    connection.getMemory().responseBuffers().addBytes(-chargedResponseBytes);
    endCall(isSent);
  }

  /** Adds a message to the response. {@link #sendData} or {@link #sendSuccess} must follow. */
  final void appendMessage(ByteString bytes) {
    chargeResponse(bytes.size());
    byte[] prefixBytes = ByteBuffer.allocate(PREFIX_BYTES).putInt(1, bytes.size()).array();
    appendData(
        GrpcHeaders.RESPONSE_HEADERS, UnsafeByteOperations.unsafeWrap(prefixBytes).concat(bytes));
  }

  final void sendSuccess() {
    appendData(GrpcHeaders.RESPONSE_HEADERS, ByteString.EMPTY);
    endResponse(GrpcHeaders.SUCCESS_TRAILERS);
  }

  /** Does nothing if the response has ended. */
  final void sendError(ApiException error) {
    if (!hasResponseEnded()) {
      releaseRequest();
      Status status = ErrorTrailers.limitStatus(error.getStatus());
      chargeResponse(status.getSerializedSize());
      endResponse(GrpcHeaders.createErrorTrailers(status, hasResponseStarted()));
    }
  }

  /** Ends only this call, also after an unexpected exception. */
  final void sendFailure(RuntimeException failure) {
    if (!(failure instanceof ApiException)) {
      LOGGER.error("A gRPC call has failed unexpectedly", failure);
    }
    sendError(ApiException.fromFailure(failure));
  }

  private void readCallHeaders(RequestHeaders headers) {
    String encoding = headers.getValue("grpc-encoding");
    isGzipEncoded = encoding.equals("gzip");
    if (!isGzipEncoded && !encoding.isEmpty() && !encoding.equals("identity")) {
      throw new ApiException(
          Code.UNIMPLEMENTED, "grpc-encoding is " + encoding + ", expected gzip or identity.");
    }
    long timeoutNanos = GrpcHeaders.parseTimeout(headers.getValue("grpc-timeout"));
    if (timeoutNanos <= MAX_TIMEOUT_NANOS) {
      setTimeout(timeoutNanos);
    }
    startCall(headers, timeoutNanos);
  }

  private void readMessagePart(ByteBuf data) {
    if (prefixByteCount < PREFIX_BYTES) {
      while (prefixByteCount < PREFIX_BYTES && data.isReadable()) {
        prefix = prefix << Byte.SIZE | data.readUnsignedByte();
        prefixByteCount++;
      }
      if (prefixByteCount < PREFIX_BYTES) {
        return;
      }
      checkPrefix();
    }
    int length = getMessageLength();
    int byteCount = Math.min(data.readableBytes(), length - messageByteCount);
    int endIndex = messageByteCount + byteCount;
    if (endIndex < length) {
      chargeRequest(byteCount);
    }
    if (endIndex > message.length) {
      // The array grows with the data, because a prefix alone can claim megabytes.
      message = Arrays.copyOf(message, Math.clamp(2L * message.length, endIndex, length));
    }
    data.readBytes(message, messageByteCount, byteCount);
    messageByteCount = endIndex;
    if (endIndex == length) {
      byte[] wireBytes = message;
      boolean isCompressed = getCompressionFlag() != 0;
      releaseRequest();
      readMessage(RequestFrame.createFrame(wireBytes, isCompressed));
    }
  }

  private void checkPrefix() {
    if (getCompressionFlag() > (isGzipEncoded ? 1 : 0)) {
      throw new ApiException(
          Code.INTERNAL,
          "The message's compression flag is %d, which its grpc-encoding does not allow."
              .formatted(getCompressionFlag()));
    }
    long length = Integer.toUnsignedLong(getMessageLength());
    if (length > RequestFrame.MAX_REQUEST_BYTES) {
      throw RequestFrame.createSizeError(Long.toString(length));
    }
  }

  private int getCompressionFlag() {
    return (int) (prefix >>> Integer.SIZE);
  }

  private int getMessageLength() {
    return (int) prefix;
  }

  /**
   * A message that fits the initial window is never delayed. A larger one gets a window for its
   * whole length once that is reserved, so it completes even if the client interleaves hundreds.
   */
  private void requestMoreBytes() {
    if (prefixByteCount < PREFIX_BYTES) {
      openReceiveWindow(1);
      return;
    }
    int wireBytes = PREFIX_BYTES + getMessageLength();
    if (receiveReservation == null && wireBytes > INITIAL_WINDOW_BYTES) {
      receiveReservation = new ReceiveReservation(connection, wireBytes, this::requestMoreBytes);
    }
    if (receiveReservation == null || receiveReservation.isGranted()) {
      openReceiveWindow(getMessageLength() - messageByteCount);
    }
  }

  private void chargeRequest(int byteCount) {
    BufferBudget budget = connection.getMemory().requestBuffers();
    if (chargedRequestBytes == 0) {
      budget.requireCapacity(byteCount);
    } else {
      budget.requireCapacityToContinue(byteCount);
    }
    budget.addBytes(byteCount);
    chargedRequestBytes += byteCount;
  }

  private void releaseRequest() {
    prefix = 0;
    prefixByteCount = 0;
    message = NO_BYTES;
    messageByteCount = 0;
    if (chargedRequestBytes > 0) {
      connection.getMemory().requestBuffers().addBytes(-chargedRequestBytes);
      chargedRequestBytes = 0;
    }
    if (receiveReservation != null) {
      receiveReservation.releaseBytes();
      receiveReservation = null;
    }
  }

  private void chargeResponse(int byteCount) {
    connection.getMemory().responseBuffers().addBytes(RESPONSE_OVERHEAD_BYTES + byteCount);
    chargedResponseBytes += RESPONSE_OVERHEAD_BYTES + byteCount;
  }

  private void sendHttpError(int httpStatus, String text) {
    chargeResponse(text.length());
    appendData(GrpcHeaders.createHttpError(httpStatus, text), ByteString.copyFromUtf8(text));
    endResponse(null);
  }

  private static boolean isGrpcType(String contentType) {
    int length = GrpcHeaders.CONTENT_TYPE.length();
    return contentType.regionMatches(/* ignoreCase= */ true, 0, GrpcHeaders.CONTENT_TYPE, 0, length)
        && (contentType.length() == length || "+;".indexOf(contentType.charAt(length)) >= 0);
  }

  private static String truncateValue(String value) {
    return value.substring(0, Math.min(value.length(), MAX_QUOTED_HEADER_LENGTH));
  }
}
