package dev.anabranch.server.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.Any;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.TypeRegistry;
import com.google.protobuf.util.JsonFormat;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.http.HttpReply;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.errordetails.v1.NotFoundFailure;
import java.io.IOException;
import java.util.Objects;

/** Prints a response or an error as the JSON that Temporal's HTTP API sends. */
record ResponseEncoder(boolean usesShorthand, boolean isPretty) {
  private static final TypeRegistry DETAIL_TYPES =
      TypeRegistry.newBuilder().add(NotFoundFailure.getDescriptor()).build();
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer().usingTypeRegistry(DETAIL_TYPES).omittingInsignificantWhitespace();
  private static final Gson PRETTY_PRINTER =
      new GsonBuilder().setPrettyPrinting().serializeNulls().disableHtmlEscaping().create();

  HttpReply encodeResponse(Message response) {
    try {
      return createReply(200, convertMessage(response));
    } catch (IOException failure) {
      throw new IllegalStateException("cannot print the response as JSON", failure);
    }
  }

  /** Omits the details that Temporal's API does not define. */
  HttpReply encodeError(ApiException error) {
    JsonObject status = new JsonObject();
    status.addProperty("code", error.getStatus().getCode());
    status.addProperty("message", error.getStatus().getMessage());
    JsonArray details = new JsonArray();
    try {
      for (Any detail : error.getStatus().getDetailsList()) {
        Descriptor type = DETAIL_TYPES.getDescriptorForTypeUrl(detail.getTypeUrl());
        if (type != null) {
          JsonObject fields = convertMessage(DynamicMessage.parseFrom(type, detail.getValue()));
          fields.addProperty("@type", detail.getTypeUrl());
          details.add(fields);
        }
      }
    } catch (IOException failure) {
      throw new IllegalStateException("cannot print the details of " + error, failure);
    }
    if (!details.isEmpty()) {
      status.add("details", details);
    }
    return createReply(getHttpStatus(error), status);
  }

  private JsonObject convertMessage(Message message) throws IOException {
    var tree = JsonTrees.parseJson(PRINTER.print(message).getBytes(UTF_8)).getAsJsonObject();
    if (usesShorthand) {
      JsonTrees.mapValues(message.getDescriptorForType(), tree, ResponseEncoder::applyShorthand);
    }
    return tree;
  }

  private static JsonElement applyShorthand(FieldDescriptor field, JsonElement value) {
    if (!(value instanceof JsonObject message)) {
      return value;
    }
    Descriptor type = field.getMessageType();
    if (type.equals(Payload.getDescriptor())) {
      return Objects.requireNonNullElse(PayloadShorthand.findShorthand(message), value);
    }
    if (type.equals(Payloads.getDescriptor())) {
      return convertPayloads(message);
    }
    JsonTrees.mapValues(type, message, ResponseEncoder::applyShorthand);
    return value;
  }

  /** The payloads become a list only if each has a shorthand. */
  private static JsonElement convertPayloads(JsonObject message) {
    JsonArray payloads =
        Objects.requireNonNullElseGet(message.getAsJsonArray("payloads"), JsonArray::new);
    JsonArray values = new JsonArray();
    for (JsonElement payload : payloads) {
      JsonElement value = PayloadShorthand.findShorthand(payload.getAsJsonObject());
      if (value == null) {
        JsonTrees.mapValues(Payloads.getDescriptor(), message, ResponseEncoder::applyShorthand);
        return message;
      }
      values.add(value);
    }
    return values;
  }

  private HttpReply createReply(int status, JsonObject body) {
    String text = isPretty ? PRETTY_PRINTER.toJson(body) : body.toString();
    return new HttpReply(status, "application/json", text.getBytes(UTF_8));
  }

  /** The mapping of {@code google.rpc.Code}. */
  private static int getHttpStatus(ApiException error) {
    return switch (error.getCode()) {
      case INVALID_ARGUMENT, FAILED_PRECONDITION, OUT_OF_RANGE -> 400;
      case UNAUTHENTICATED -> 401;
      case PERMISSION_DENIED -> 403;
      case NOT_FOUND -> 404;
      case ALREADY_EXISTS, ABORTED -> 409;
      case RESOURCE_EXHAUSTED -> 429;
      case CANCELLED -> 499;
      case UNIMPLEMENTED -> 501;
      case UNAVAILABLE -> 503;
      case DEADLINE_EXCEEDED -> 504;
      default -> 500;
    };
  }
}
