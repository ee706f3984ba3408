package dev.anabranch.server.api.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.rpc.Code;
import com.google.rpc.Status;
import dev.anabranch.protocol.ApiException;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.Base64;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The headers and trailers of gRPC's protocol over HTTP/2. */
final class GrpcHeaders {
  static final String CONTENT_TYPE = "application/grpc";
  static final long NO_TIMEOUT = Long.MAX_VALUE;
  static final Http2Headers RESPONSE_HEADERS =
      createHeaders(":status", "200", "content-type", CONTENT_TYPE, "grpc-accept-encoding", "gzip");
  static final Http2Headers SUCCESS_TRAILERS = createHeaders("grpc-status", "0");

  private static final HexFormat PERCENT_ENCODING = HexFormat.of().withUpperCase();

  private GrpcHeaders() {}

  /** Returns the trailers of a failure. Without earlier headers, they are the whole response. */
  static Http2Headers createErrorTrailers(Status status, boolean hasHeaders) {
    String code = Integer.toString(status.getCode());
    String message = encodeMessage(status.getMessage());
    String details = Base64.getEncoder().withoutPadding().encodeToString(status.toByteArray());
    return hasHeaders
        ? createHeaders(
            "grpc-status", code, "grpc-message", message, "grpc-status-details-bin", details)
        : createHeaders(
            ":status", "200",
            "content-type", CONTENT_TYPE,
            "grpc-accept-encoding", "gzip",
            "grpc-status", code,
            "grpc-message", message,
            "grpc-status-details-bin", details);
  }

  /** Returns the headers of the refusal of a request that is not a gRPC call. */
  static Http2Headers createHttpError(int httpStatus, String message) {
    return createHeaders(
        ":status", Integer.toString(httpStatus),
        "content-type", "text/plain; charset=utf-8",
        "grpc-status", Integer.toString(Code.INTERNAL_VALUE),
        "grpc-message", encodeMessage(message));
  }

  /**
   * Returns the nanoseconds of a {@code grpc-timeout} value, or {@link #NO_TIMEOUT} if it is empty.
   */
  static long parseTimeout(String value) {
    if (value.isEmpty()) {
      return NO_TIMEOUT;
    }
    int unitIndex = value.length() - 1;
    TimeUnit unit =
        switch (value.charAt(unitIndex)) {
          case 'n' -> TimeUnit.NANOSECONDS;
          case 'u' -> TimeUnit.MICROSECONDS;
          case 'm' -> TimeUnit.MILLISECONDS;
          case 'S' -> TimeUnit.SECONDS;
          case 'M' -> TimeUnit.MINUTES;
          case 'H' -> TimeUnit.HOURS;
          default -> throw createTimeoutError(value);
        };
    try {
      return unit.toNanos(Math.max(0, Long.parseLong(value, 0, unitIndex, /* radix= */ 10)));
    } catch (NumberFormatException _) {
      throw createTimeoutError(value);
    }
  }

  /** Returns whether {@code grpc-message} holds a character or byte without percent-encoding. */
  static boolean isLiteral(int character) {
    return character >= ' ' && character < '~' && character != '%';
  }

  private static String encodeMessage(String message) {
    StringBuilder encoded = new StringBuilder(message.length());
    for (byte value : message.getBytes(UTF_8)) {
      if (isLiteral(value)) {
        encoded.append((char) value);
      } else {
        PERCENT_ENCODING.toHexDigits(encoded.append('%'), value);
      }
    }
    return encoded.toString();
  }

  private static ApiException createTimeoutError(String value) {
    return new ApiException(Code.INTERNAL, "Malformed grpc-timeout: " + value);
  }

  /** The result lists its headers in the given order. */
  private static Http2Headers createHeaders(String... namesAndValues) {
    return ReadOnlyHttp2Headers.trailers(
        /* validateHeaders= */ false,
        Stream.of(namesAndValues).map(AsciiString::new).toArray(AsciiString[]::new));
  }
}
