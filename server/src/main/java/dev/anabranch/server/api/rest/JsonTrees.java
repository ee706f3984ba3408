package dev.anabranch.server.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.Strictness;
import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Parses and traverses JSON. Gson's trees keep each number's text, so a payload loses no digit. */
final class JsonTrees {
  private static final TypeAdapter<JsonElement> ADAPTER = new Gson().getAdapter(JsonElement.class);

  private JsonTrees() {}

  /** Fails unless {@code bytes} is exactly one JSON value in UTF-8. */
  static JsonElement parseJson(byte[] bytes) throws IOException {
    JsonReader reader = createReader(new ByteArrayInputStream(bytes));
    JsonElement value = ADAPTER.read(reader);
    if (reader.peek() != JsonToken.END_DOCUMENT) {
      throw new IOException("data follows the JSON value");
    }
    return value;
  }

  /** The reader fails on anything but strict JSON in UTF-8. */
  static JsonReader createReader(InputStream input) {
    var reader = new JsonReader(new InputStreamReader(input, UTF_8.newDecoder()));
    reader.setStrictness(Strictness.STRICT);
    return reader;
  }

  /** Consumes the next token, and returns its text if it is a name or a scalar. */
  static String readToken(JsonReader reader) throws IOException {
    String text = "";
    switch (reader.peek()) {
      case BEGIN_OBJECT -> reader.beginObject();
      case END_OBJECT -> reader.endObject();
      case BEGIN_ARRAY -> reader.beginArray();
      case END_ARRAY -> reader.endArray();
      case NAME -> text = reader.nextName();
      case STRING, NUMBER -> text = reader.nextString();
      case BOOLEAN -> text = String.valueOf(reader.nextBoolean());
      case NULL -> reader.nextNull();
      case END_DOCUMENT -> throw new EOFException("the JSON value has ended");
    }
    return text;
  }

  static void copyToken(JsonReader reader, JsonWriter writer) throws IOException {
    JsonToken token = reader.peek();
    String text = readToken(reader);
    switch (token) {
      case BEGIN_OBJECT -> writer.beginObject();
      case END_OBJECT -> writer.endObject();
      case BEGIN_ARRAY -> writer.beginArray();
      case END_ARRAY -> writer.endArray();
      case NAME -> writer.name(text);
      case STRING -> writer.value(text);
      case NULL -> writer.nullValue();
      default -> writer.jsonValue(text);
    }
  }

  /** Accepts a field's JSON name and its name in the schema. */
  static @Nullable FieldDescriptor findField(Descriptor type, String name) {
    for (FieldDescriptor field : type.getFields()) {
      if (field.getJsonName().equals(name) || field.getName().equals(name)) {
        return field;
      }
    }
    return null;
  }

  /**
   * Replaces each value of a field of {@code message} with the result of {@code mapper}, also in
   * lists and maps. What does not fit {@code type} stays, for protobuf's parser to refuse.
   */
  static void mapValues(
      Descriptor type,
      JsonObject message,
      BiFunction<FieldDescriptor, JsonElement, JsonElement> mapper) {
    for (var entry : message.entrySet()) {
      FieldDescriptor field = findField(type, entry.getKey());
      if (field == null || entry.getValue().isJsonNull()) {
        continue;
      }
      if (field.isMapField()) {
        FieldDescriptor valueField = field.getMessageType().findFieldByName("value");
        if (entry.getValue() instanceof JsonObject map) {
          map.asMap().replaceAll((_, value) -> mapper.apply(valueField, value));
        }
      } else if (!field.isRepeated()) {
        entry.setValue(mapper.apply(field, entry.getValue()));
      } else if (entry.getValue() instanceof JsonArray list) {
        list.asList().replaceAll(value -> mapper.apply(field, value));
      }
    }
  }

  static boolean isString(@Nullable JsonElement value) {
    return value != null && value.isJsonPrimitive() && value.getAsJsonPrimitive().isString();
  }
}
