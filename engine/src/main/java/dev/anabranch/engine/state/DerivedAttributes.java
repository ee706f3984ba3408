package dev.anabranch.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Value;
import com.google.protobuf.util.JsonFormat;
import com.google.protobuf.util.Values;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.SearchAttributes;
import java.util.List;

/** Encodes the search attributes that the server derives from the state of a run. */
public final class DerivedAttributes {
  private static final JsonFormat.Printer JSON_PRINTER =
      JsonFormat.printer().omittingInsignificantWhitespace();

  private DerivedAttributes() {}

  public static void putKeyword(SearchAttributes.Builder attributes, String name, String value) {
    attributes.putIndexedFields(name, createPayload("Keyword", Values.of(value)));
  }

  public static void putKeywordList(
      SearchAttributes.Builder attributes, String name, List<String> values) {
    if (!values.isEmpty()) {
      attributes.putIndexedFields(
          name, createPayload("KeywordList", Values.of(values.stream().map(Values::of).toList())));
    }
  }

  private static Payload createPayload(String type, Value value) {
    return Payload.newBuilder()
        .putMetadata("encoding", ByteString.copyFromUtf8("json/plain"))
        .putMetadata("type", ByteString.copyFromUtf8(type))
        .setData(ByteString.copyFromUtf8(formatJson(value)))
        .build();
  }

  private static String formatJson(Value value) {
    try {
      return JSON_PRINTER.print(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot format a search attribute as JSON", e);
    }
  }
}
