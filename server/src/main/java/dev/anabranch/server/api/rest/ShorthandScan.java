package dev.anabranch.server.api.rest;

import com.google.gson.JsonObject;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.protobuf.ByteString;
import java.io.IOException;

/** Checks the data of a payload without a JSON tree, which can be 50 times as large. */
final class ShorthandScan {
  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\ufeff");

  /** A longer object of only strings counts as a full form. */
  private static final int MAX_PARSED_TOKEN_COUNT = 1_000;

  private ShorthandScan() {}

  /**
   * Returns whether {@code data} is one JSON value that a request would store as the same value.
   */
  static boolean isUnambiguousJson(ByteString data, boolean mustBeObject) {
    try {
      return !data.startsWith(BYTE_ORDER_MARK) && scanTokens(data, mustBeObject);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean scanTokens(ByteString data, boolean mustBeObject) throws IOException {
    JsonReader reader = JsonTrees.createReader(data.newInput());
    boolean canBeFullForm = reader.peek() == JsonToken.BEGIN_OBJECT;
    if (mustBeObject && !canBeFullForm) {
      return false;
    }
    int depth = 0;
    int tokenCount = 0;
    for (JsonToken token = reader.peek(); token != JsonToken.END_DOCUMENT; token = reader.peek()) {
      tokenCount++;
      switch (token) {
        case BEGIN_OBJECT, BEGIN_ARRAY -> depth++;
        case END_OBJECT, END_ARRAY -> depth--;
        default -> {}
      }
      // Unlike skipValue, these reads refuse control characters.
      String text = JsonTrees.readToken(reader);
      if (token == JsonToken.NAME && depth == 1) {
        if (text.equals(PayloadShorthand.MESSAGE_TYPE_PROPERTY)) {
          return false;
        }
        canBeFullForm &=
            text.equals(PayloadShorthand.METADATA) || text.equals(PayloadShorthand.DATA);
      }
      canBeFullForm &=
          switch (token) {
            case BEGIN_OBJECT, END_OBJECT, NAME, STRING -> depth <= 2;
            default -> false;
          };
    }
    return !canBeFullForm
        || (tokenCount <= MAX_PARSED_TOKEN_COUNT
            && !PayloadShorthand.isFullForm((JsonObject) JsonTrees.parseJson(data.toByteArray())));
  }
}
