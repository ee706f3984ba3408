package dev.anabranch.server.api.http;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.Date;

/** The wire format of requests and responses. */
final class HttpMessages {
  private static final int MAX_REQUEST_LINE_BYTES = 32 << 10;
  private static final int MAX_HEADER_BYTES = 24 << 10;

  /** A header of three bytes takes a hundred once parsed. */
  private static final int MAX_HEADER_COUNT = 100;

  private static final HttpHeadersFactory HEADERS_FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new DefaultHttpHeaders() {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
              checkArgument(size() < MAX_HEADER_COUNT, "more than %s headers", MAX_HEADER_COUNT);
              return super.add(name, value);
            }
          };
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return newHeaders();
        }
      };

  private HttpMessages() {}

  static HttpRequestDecoder createDecoder() {
    return new HttpRequestDecoder(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setHeadersFactory(HEADERS_FACTORY)
            .setTrailersFactory(HEADERS_FACTORY));
  }

  /** Netty's encoder cannot omit the bytes that a {@link TcpProbe} has sent. */
  static String formatHead(HttpReply reply, boolean keepsAlive) {
    return TcpProbe.RESPONSE_PREFIX
        + HttpResponseStatus.valueOf(reply.status())
        + ("\r\nDate: " + DateFormatter.format(Date.from(Instant.now())))
        + ("\r\nContent-Type: " + reply.contentType())
        + ("\r\nContent-Length: " + reply.body().size())
        + (keepsAlive ? "\r\nConnection: keep-alive" : "\r\nConnection: close")
        + "\r\nCache-Control: no-store"
        + "\r\nX-Content-Type-Options: nosniff"
        + "\r\nContent-Security-Policy: default-src 'self'; frame-ancestors 'none'"
        + (reply.status() == 401 ? "\r\nWWW-Authenticate: Basic realm=\"Anabranch\"" : "")
        + "\r\n\r\n";
  }
}
