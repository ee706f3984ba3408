package dev.anabranch.server.api.rest;

import com.google.common.base.CaseFormat;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import com.google.protobuf.WrappersProto;
import com.google.protobuf.util.JsonFormat;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ClientMessages;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Builds the request of one call from its body, query and path, in rising precedence. */
public final class RequestDecoder {
  /** A payload of two bytes takes about a kilobyte on its way through two JSON trees. */
  private static final int MAX_MESSAGE_COUNT = 20_000;

  /** Protobuf's parser would expand a longer exponent into its digits. */
  private static final Pattern NUMBER =
      Pattern.compile("-?(\\d{1,40}(\\.\\d{1,40})?([eE][-+]?\\d{1,3})?|Infinity|NaN)");

  private final HttpBinding binding;
  private final boolean usesShorthand;
  private int messageCount;

  RequestDecoder(HttpBinding binding, boolean usesShorthand) {
    this.binding = binding;
    this.usesShorthand = usesShorthand;
  }

  /** Decodes a body that has the whole request, with payloads in their full form. */
  public static Message decodeBody(MethodDescriptor<Message, Message> method, byte[] body) {
    var binding = new HttpBinding(method, "POST", "", /* hasBody= */ true);
    return new RequestDecoder(binding, /* usesShorthand= */ false)
        .decodeRequest(body, ImmutableListMultimap.of(), Map.of());
  }

  /** Throws {@code INVALID_ARGUMENT}, also for a request that the gRPC port would refuse. */
  Message decodeRequest(
      byte[] body, ListMultimap<String, String> query, Map<String, String> pathValues) {
    Message prototype = binding.method().parseRequest(InputStream.nullInputStream());
    Descriptor type = prototype.getDescriptorForType();
    try {
      JsonObject tree = binding.hasBody() && body.length > 0 ? parseBody(body) : new JsonObject();
      if (!binding.hasBody()) {
        query.keySet().forEach(name -> setField(type, tree, name, query.get(name)));
      }
      pathValues.forEach((name, value) -> setField(type, tree, name, List.of(value)));
      JsonTrees.mapValues(type, tree, this::normalizeValue);
      Message.Builder request = prototype.newBuilderForType();
      JsonFormat.parser().merge(tree.toString(), request);
      return ClientMessages.parseMessage(
          prototype.getParserForType(), request.build().toByteString());
    } catch (CharacterCodingException _) {
      throw Errors.createInvalidArgument("Malformed request: the body is not UTF-8");
    } catch (IOException failure) {
      // Gson's second line is a link to its manual.
      String cause = Objects.toString(failure.getMessage()).lines().findFirst().orElse("");
      throw Errors.createInvalidArgument(
          "Malformed request: %s", cause.replaceFirst("^Use JsonReader.* to accept ", ""));
    }
  }

  private static JsonObject parseBody(byte[] body) throws IOException {
    if (JsonTrees.parseJson(body) instanceof JsonObject tree) {
      return tree;
    }
    throw new IOException("the body is not a JSON object");
  }

  /** Ignores a {@code fieldPath} that names no field, as Temporal does. */
  private static void setField(
      Descriptor type, JsonObject message, String fieldPath, List<String> values) {
    List<String> names = Splitter.on('.').limit(2).splitToList(fieldPath);
    FieldDescriptor field = JsonTrees.findField(type, names.getFirst());
    if (field == null) {
      return;
    }
    String key = message.has(field.getName()) ? field.getName() : field.getJsonName();
    if (names.size() == 1) {
      message.add(key, createValue(field, values));
    } else if (field.getJavaType() == JavaType.MESSAGE) {
      if (!message.has(key) || message.get(key).isJsonNull()) {
        message.add(key, new JsonObject());
      }
      if (message.get(key) instanceof JsonObject child) {
        setField(field.getMessageType(), child, names.getLast(), values);
      }
    }
  }

  private static JsonElement createValue(FieldDescriptor field, List<String> values) {
    if (field.isRepeated()) {
      JsonArray list = new JsonArray();
      values.forEach(list::add);
      return list;
    }
    if (values.size() > 1) {
      throw Errors.createInvalidArgument(
          "The query has %d values for %s, expected 1.", values.size(), field.getJsonName());
    }
    return new JsonPrimitive(values.getFirst());
  }

  /** Returns {@code value} in the form that protobuf's parser reads. */
  private JsonElement normalizeValue(FieldDescriptor field, JsonElement value) {
    if (field.getJavaType() == JavaType.MESSAGE) {
      Descriptor type = field.getMessageType();
      if (type.getFile().equals(WrappersProto.getDescriptor())) {
        return normalizeValue(type.findFieldByName("value"), value);
      }
      return type.equals(Timestamp.getDescriptor())
          ? normalizeTimestamp(field, value)
          : normalizeMessage(type, value);
    }
    // The parser would read a list of one value as that value.
    if (!value.isJsonPrimitive()) {
      throw Errors.createInvalidArgument("%s is not a scalar value.", field.getJsonName());
    }
    return switch (field.getJavaType()) {
      case ENUM -> normalizeEnum(field.getEnumType(), value);
      case INT, LONG, FLOAT, DOUBLE -> {
        if (!NUMBER.matcher(value.getAsString()).matches()) {
          throw Errors.createInvalidArgument("%s is not a valid number.", field.getJsonName());
        }
        yield value;
      }
      default -> value;
    };
  }

  private JsonElement normalizeMessage(Descriptor type, JsonElement value) {
    if (++messageCount > MAX_MESSAGE_COUNT) {
      throw Errors.createInvalidArgument(
          "The request has more than %d payloads and other messages.", MAX_MESSAGE_COUNT);
    }
    if (usesShorthand && type.equals(Payload.getDescriptor())) {
      return PayloadShorthand.expandPayload(value);
    }
    if (usesShorthand && type.equals(Payloads.getDescriptor()) && value.isJsonArray()) {
      JsonObject payloads = new JsonObject();
      payloads.add("payloads", value);
      return normalizeMessage(type, payloads);
    }
    if (value instanceof JsonObject message) {
      JsonTrees.mapValues(type, message, this::normalizeValue);
    }
    return value;
  }

  /** Protobuf's parser would read month 25 as the January of a later year. */
  private static JsonElement normalizeTimestamp(FieldDescriptor field, JsonElement value) {
    try {
      String text = JsonTrees.isString(value) ? value.getAsString() : "";
      return new JsonPrimitive(OffsetDateTime.parse(text).toInstant().toString());
    } catch (DateTimeParseException _) {
      throw Errors.createInvalidArgument(
          "%s is not a valid RFC 3339 timestamp: %s", field.getJsonName(), value);
    }
  }

  /** Accepts the names of Temporal's earlier schemas too, such as {@code RejectDuplicate}. */
  private static JsonElement normalizeEnum(EnumDescriptor type, JsonElement value) {
    String name =
        CaseFormat.UPPER_CAMEL.to(CaseFormat.UPPER_UNDERSCORE, type.getName())
            + "_"
            + CaseFormat.UPPER_CAMEL.to(CaseFormat.UPPER_UNDERSCORE, value.getAsString());
    if (type.findValueByName(name) != null) {
      return new JsonPrimitive(name);
    }
    if (type.findValueByName(value.getAsString()) == null
        && !NUMBER.matcher(value.getAsString()).matches()) {
      throw Errors.createInvalidArgument("%s has no value %s.", type.getName(), value);
    }
    return value;
  }
}
