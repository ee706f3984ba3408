package dev.anabranch.server.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.TypeRegistry;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.http.HttpReply;
import io.temporal.api.errordetails.v1.NotFoundFailure;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.util.List;

/** Prints a response or an error as the JSON that Temporal's HTTP API sends. */
public record ResponseEncoder(boolean usesShorthand, boolean isPretty) {
  static final TypeRegistry DETAIL_TYPES =
      TypeRegistry.newBuilder().add(NotFoundFailure.getDescriptor()).build();

  /** Indentation can multiply the size of a nested payload by several hundred. */
  private static final int MAX_INDENTATION_BYTES = 8 << 20;

  private static final int MAX_INDENTATION_FACTOR = 8;

  private interface Body {
    void writeJson(JsonWriter writer) throws IOException;
  }

  /** Prints unset fields too, and payloads in their full form. */
  public static HttpReply encodeWithDefaults(Message response) {
    return new ResponseEncoder(/* usesShorthand= */ false, /* isPretty= */ false)
        .encodeMessage(response, /* includesDefaults= */ true);
  }

  HttpReply encodeResponse(Message response) {
    return encodeMessage(response, /* includesDefaults= */ false);
  }

  HttpReply encodeError(ApiException error) {
    return createReply(
        getHttpStatus(error),
        writer -> {
          writer.beginObject();
          writer.name("code").value(error.getStatus().getCode());
          writer.name("message").value(error.getStatus().getMessage());
          writeDetails(writer, error.getStatus().getDetailsList());
          writer.endObject();
        });
  }

  private HttpReply encodeMessage(Message message, boolean includesDefaults) {
    return createReply(
        200,
        writer -> new JsonPrinter(writer, usesShorthand, includesDefaults).writeMessage(message));
  }

  /** Omits the details that Temporal's API does not define. */
  private void writeDetails(JsonWriter writer, List<Any> details) throws IOException {
    boolean isEmpty = true;
    for (Any detail : details) {
      Descriptor type = DETAIL_TYPES.getDescriptorForTypeUrl(detail.getTypeUrl());
      if (type != null) {
        if (isEmpty) {
          writer.name("details").beginArray();
          isEmpty = false;
        }
        writer.beginObject();
        new JsonPrinter(writer, usesShorthand, /* includesDefaults= */ false)
            .writeFields(DynamicMessage.parseFrom(type, detail.getValue()));
        writer.name("@type").value(detail.getTypeUrl()).endObject();
      }
    }
    if (!isEmpty) {
      writer.endArray();
    }
  }

  private HttpReply createReply(int status, Body body) {
    try {
      ByteString.Output output = ByteString.newOutput();
      JsonWriter writer = createWriter(output);
      body.writeJson(writer);
      writer.flush();
      ByteString json = output.toByteString();
      return new HttpReply(status, "application/json", isPretty ? indentJson(json) : json);
    } catch (IOException failure) {
      throw new IllegalStateException("cannot print the response as JSON", failure);
    }
  }

  /** Returns {@code json} itself if its indentation is too large. */
  private static ByteString indentJson(ByteString json) throws IOException {
    long maxBytes =
        json.size() + Math.min((long) MAX_INDENTATION_FACTOR * json.size(), MAX_INDENTATION_BYTES);
    ByteString.Output output = ByteString.newOutput();
    JsonWriter writer = createWriter(output);
    writer.setIndent("  ");
    JsonReader reader = JsonTrees.createReader(json.newInput());
    reader.setNestingLimit(Integer.MAX_VALUE);
    while (reader.peek() != JsonToken.END_DOCUMENT) {
      JsonTrees.copyToken(reader, writer);
      if (output.size() > maxBytes) {
        return json;
      }
    }
    writer.flush();
    return output.toByteString();
  }

  private static JsonWriter createWriter(OutputStream output) {
    return new JsonWriter(new BufferedWriter(new OutputStreamWriter(output, UTF_8)));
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
