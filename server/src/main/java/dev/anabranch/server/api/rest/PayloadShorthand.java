package dev.anabranch.server.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Errors;
import io.temporal.api.common.v1.Payload;
import java.util.Base64;

/**
 * Converts between a payload's full form, which has its metadata and data in Base64, and its
 * shorthand, which is the JSON value that it holds.
 */
final class PayloadShorthand {
  static final String METADATA = "metadata";
  static final String DATA = "data";
  private static final String ENCODING = "encoding";
  private static final String MESSAGE_TYPE = "messageType";
  static final String MESSAGE_TYPE_PROPERTY = "_protoMessageType";
  private static final String NULL_ENCODING = encodeText("binary/null");
  private static final String JSON_ENCODING = encodeText("json/plain");
  private static final String PROTOBUF_ENCODING = encodeText("json/protobuf");

  private PayloadShorthand() {}

  /** Returns the full form of {@code value}, which can have either form. */
  static JsonObject expandPayload(JsonElement value) {
    if (value instanceof JsonObject object && isFullForm(object)) {
      return object;
    }
    JsonObject payload = new JsonObject();
    JsonObject metadata = new JsonObject();
    payload.add(METADATA, metadata);
    if (value.isJsonNull()) {
      metadata.addProperty(ENCODING, NULL_ENCODING);
      return payload;
    }
    JsonElement messageType =
        value instanceof JsonObject object ? object.remove(MESSAGE_TYPE_PROPERTY) : null;
    if (messageType == null) {
      metadata.addProperty(ENCODING, JSON_ENCODING);
    } else if (JsonTrees.isString(messageType)) {
      metadata.addProperty(ENCODING, PROTOBUF_ENCODING);
      metadata.addProperty(MESSAGE_TYPE, encodeText(messageType.getAsString()));
    } else {
      throw Errors.createInvalidArgument("%s is not a string", MESSAGE_TYPE_PROPERTY);
    }
    payload.addProperty(DATA, encodeText(value.toString()));
    return payload;
  }

  /** Returns false if the shorthand would lose a part of {@code payload}. */
  static boolean hasShorthand(Payload payload) {
    boolean isProtobuf = hasEncoding(payload, "json/protobuf");
    if (isProtobuf
        ? payload.getMetadataCount() == 2 && payload.containsMetadata(MESSAGE_TYPE)
        : payload.getMetadataCount() == 1 && hasEncoding(payload, "json/plain")) {
      return payload.getExternalPayloadsCount() == 0
          && ShorthandScan.isUnambiguousJson(payload.getData(), isProtobuf);
    }
    return isNull(payload) && payload.getExternalPayloadsCount() == 0;
  }

  static boolean isNull(Payload payload) {
    return hasEncoding(payload, "binary/null");
  }

  /** Returns the JSON of a payload that has a shorthand and is not null. */
  static String formatShorthand(Payload payload) {
    String json = payload.getData().toStringUtf8().strip();
    if (!payload.containsMetadata(MESSAGE_TYPE)) {
      return json;
    }
    String members = json.substring(1, json.length() - 1).strip();
    var messageType = new JsonPrimitive(payload.getMetadataOrThrow(MESSAGE_TYPE).toStringUtf8());
    return "{%s\"%s\":%s}"
        .formatted(members.isEmpty() ? "" : members + ",", MESSAGE_TYPE_PROPERTY, messageType);
  }

  private static boolean hasEncoding(Payload payload, String encoding) {
    return payload.getMetadataOrDefault(ENCODING, ByteString.EMPTY).toStringUtf8().equals(encoding);
  }

  static boolean isFullForm(JsonObject object) {
    if (!(object.get(METADATA) instanceof JsonObject metadata)
        || !metadata.has(ENCODING)
        || !metadata.asMap().values().stream().allMatch(PayloadShorthand::isBase64)) {
      return false;
    }
    return object.has(DATA)
        ? object.size() == 2 && isBase64(object.get(DATA))
        : object.size() == 1 && metadata.get(ENCODING).getAsString().equals(NULL_ENCODING);
  }

  private static boolean isBase64(JsonElement value) {
    if (!JsonTrees.isString(value)) {
      return false;
    }
    try {
      decodeBytes(value);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Accepts both alphabets, as protobuf's parser does. */
  private static byte[] decodeBytes(JsonElement value) {
    return Base64.getDecoder().decode(value.getAsString().replace('-', '+').replace('_', '/'));
  }

  private static String encodeText(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
  }
}
