package dev.anabranch.server.api.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.rpc.Status;

/**
 * Fits an error into the 8 KiB of trailers that gRPC clients and proxies accept by default. Errors
 * quote client input, and a client that gets larger trailers closes the connection with all of its
 * calls.
 */
public final class ErrorTrailers {
  /** The limit of {@code grpc-message}, after percent-encoding. */
  private static final int MAX_MESSAGE_BYTES = 2_000;

  /** The limit of {@code grpc-status-details-bin}, before Base64. It repeats the message. */
  private static final int MAX_STATUS_BYTES = 4_200;

  private static final int PERCENT_ENCODED_BYTES = 3;

  private ErrorTrailers() {}

  /** Truncates the message. Oversized details keep only their types, which SDKs dispatch on. */
  public static Status limitStatus(Status status) {
    Status.Builder limited = status.toBuilder().setMessage(truncateMessage(status.getMessage()));
    if (limited.build().getSerializedSize() > MAX_STATUS_BYTES) {
      limited.getDetailsBuilderList().forEach(detail -> detail.clearValue());
    }
    return limited.build();
  }

  private static String truncateMessage(String message) {
    int encodedBytes = 0;
    for (int index = 0; index < message.length(); index = message.offsetByCodePoints(index, 1)) {
      encodedBytes += getEncodedSize(message.codePointAt(index));
      if (encodedBytes > MAX_MESSAGE_BYTES) {
        return message.substring(0, index) + "...";
      }
    }
    return message;
  }

  private static int getEncodedSize(int codePoint) {
    return GrpcHeaders.isLiteral(codePoint)
        ? 1
        : PERCENT_ENCODED_BYTES * Character.toString(codePoint).getBytes(UTF_8).length;
  }
}
