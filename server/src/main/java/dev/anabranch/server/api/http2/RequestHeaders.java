package dev.anabranch.server.api.http2;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.handler.codec.http2.Http2HeadersDecoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The last header block of a connection. The next block overwrites it.
 *
 * <p>A name or value from HPACK's table caches its string, so a repeated header allocates nothing.
 */
public final class RequestHeaders {
  private final List<String> names = new ArrayList<>();
  private final List<CharSequence> values = new ArrayList<>();
  private boolean isMalformed;

  RequestHeaders() {}

  /** Returns the last value of the header {@code name}, or the empty string. */
  public String getValue(String name) {
    int index = names.lastIndexOf(name);
    return index < 0 ? "" : values.get(index).toString();
  }

  boolean isValidRequest() {
    return !isMalformed
        && !getValue(":method").isEmpty()
        && !getValue(":scheme").isEmpty()
        && !getValue(":path").isEmpty();
  }

  boolean isValidTrailers() {
    return !isMalformed && (names.isEmpty() || !names.getFirst().startsWith(":"));
  }

  /** Returns the decoder that fills this object. It reports an invalid header here. */
  Http2HeadersDecoder createDecoder(int maxHeaderBytes) {
    Http2Headers sink =
        new DefaultHttp2Headers(/* validate= */ false, /* validateValues= */ false, 0) {
          @Override
          public Http2Headers add(CharSequence name, CharSequence value) {
            addHeader(name, value);
            return this;
          }
        };
    return new DefaultHttp2HeadersDecoder(/* validateHeaders= */ true, maxHeaderBytes) {
      @Override
      protected Http2Headers newHeaders() {
        return sink;
      }

      @Override
      public Http2Headers decodeHeaders(int streamId, ByteBuf block) throws Http2Exception {
        names.clear();
        values.clear();
        isMalformed = false;
        try {
          return super.decodeHeaders(streamId, block);
        } catch (Http2Exception.StreamException _) {
          isMalformed = true;
          return sink;
        }
      }
    };
  }

  /** Netty's decoder turns an {@link IllegalArgumentException} into a stream error. */
  private void addHeader(CharSequence nameCharacters, CharSequence value) {
    String name = nameCharacters.toString();
    if (name.startsWith(":")) {
      PseudoHeaderName pseudoHeader = PseudoHeaderName.getPseudoHeader(nameCharacters);
      checkArgument(
          pseudoHeader != null && pseudoHeader.isRequestOnly() && !names.contains(name),
          "the pseudo-header is unknown or repeated");
    } else {
      checkArgument(isValidName(name), "the name is empty or has an invalid character");
    }
    names.add(name);
    values.add(value);
  }

  private static boolean isValidName(String name) {
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character <= ' ' || character > '~' || (character >= 'A' && character <= 'Z')) {
        return false;
      }
    }
    return !name.isEmpty();
  }
}
