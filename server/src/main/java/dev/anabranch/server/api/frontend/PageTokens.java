package dev.anabranch.server.api.frontend;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;

/** Parses the page tokens that clients send back to list calls. */
public final class PageTokens {
  private PageTokens() {}

  /** Returns the token's message, which for an empty token is the default instance. */
  public static <T> T parseToken(Parser<T> parser, ByteString token) {
    try {
      return parser.parseFrom(token);
    } catch (InvalidProtocolBufferException malformed) {
      throw createTokenError();
    }
  }

  public static ApiException createTokenError() {
    return Errors.createInvalidArgument(
        "The page token does not come from this call at this site.");
  }
}
