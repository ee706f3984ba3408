package dev.anabranch.server.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import dev.anabranch.engine.state.Errors;
import java.io.IOException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a payload's full form, which has its metadata and data in Base64, and its
 * shorthand, which is the JSON value that it holds.
 */
final class PayloadShorthand {
  private static final String METADATA = "metadata";
  private static final String DATA = "data";
  private static final String ENCODING = "encoding";
  private static final String MESSAGE_TYPE = "messageType";
  private static final String MESSAGE_TYPE_PROPERTY = "_protoMessageType";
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

  /** Returns null if the shorthand would lose a part of {@code payload}, a full form. */
  static @Nullable JsonElement findShorthand(JsonObject payload) {
    if (!isFullForm(payload)) {
      return null;
    }
    JsonObject metadata = payload.getAsJsonObject(METADATA);
    String encoding = metadata.get(ENCODING).getAsString();
    if (encoding.equals(NULL_ENCODING)) {
      // Temporal prints this form in place of null, also in a list of shorthands.
      return payload;
    }
    boolean isProtobuf = encoding.equals(PROTOBUF_ENCODING) && metadata.has(MESSAGE_TYPE);
    if (isProtobuf
        ? metadata.size() != 2
        : !encoding.equals(JSON_ENCODING) || metadata.size() != 1) {
      return null;
    }
    JsonElement value;
    try {
      value = JsonTrees.parseJson(decodeBytes(payload.get(DATA)));
    } catch (IOException _) {
      return null;
    }
    if (!(value instanceof JsonObject object)) {
      return isProtobuf ? null : value;
    }
    if (isFullForm(object) || object.has(MESSAGE_TYPE_PROPERTY)) {
      return null;
    }
    if (isProtobuf) {
      String messageType = new String(decodeBytes(metadata.get(MESSAGE_TYPE)), UTF_8);
      object.addProperty(MESSAGE_TYPE_PROPERTY, messageType);
    }
    return object;
  }

  private static boolean isFullForm(JsonObject object) {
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
