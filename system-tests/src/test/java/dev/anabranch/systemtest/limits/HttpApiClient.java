package dev.anabranch.systemtest.limits;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.api.AnnotationsProto;
import com.google.api.HttpRule;
import com.google.common.base.Splitter;
import com.google.common.net.UrlEscapers;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Sends each call to the path of its {@code google.api.http} rule. */
final class HttpApiClient implements ApiClient {
  private static final Pattern PATH_VARIABLE = Pattern.compile("\\{([a-z_.]+)}");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String address;
  private final Map<String, String> headers;

  HttpApiClient(String address, Map<String, String> headers) {
    this.address = address;
    this.headers = headers;
  }

  /** A {@code GET} has only the fields of its path, and the scalar fields of the request. */
  @Override
  public <Q, R> CompletableFuture<R> sendCall(MethodDescriptor<Q, R> method, Q request) {
    Message message = (Message) request;
    var schema = (ProtoMethodDescriptorSupplier) method.getSchemaDescriptor();
    HttpRule rule = schema.getMethodDescriptor().getOptions().getExtension(AnnotationsProto.http);
    String path =
        PATH_VARIABLE
            .matcher(rule.hasGet() ? rule.getGet() : rule.getPost())
            .replaceAll(variable -> formatField(message, variable.group(1)));
    String query = "?noPayloadShorthand" + (rule.hasGet() ? formatQuery(message) : "");
    var builder = HttpRequest.newBuilder(URI.create("http://" + address + path + query));
    headers.forEach(builder::header);
    if (!rule.hasGet()) {
      builder.POST(HttpRequest.BodyPublishers.ofString(formatJson(message)));
    }
    return client
        .sendAsync(builder.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> parseResponse(method, response));
  }

  int getStatusCode(String path) {
    var request = HttpRequest.newBuilder(URI.create("http://" + address + path)).build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join().statusCode();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private static String formatField(Message message, String fieldPath) {
    Object value = message;
    for (String name : Splitter.on('.').split(fieldPath)) {
      Message parent = (Message) value;
      value = parent.getField(parent.getDescriptorForType().findFieldByName(name));
    }
    String text =
        value instanceof ByteString bytes
            ? Base64.getEncoder().encodeToString(bytes.toByteArray())
            : value.toString();
    return UrlEscapers.urlFormParameterEscaper().escape(text);
  }

  private static String formatQuery(Message message) {
    StringBuilder query = new StringBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (!(value instanceof Message) && !field.getName().equals("namespace")) {
                query.append("&" + field.getName() + "=" + formatField(message, field.getName()));
              }
            });
    return query.toString();
  }

  private static String formatJson(Message message) {
    try {
      return JsonFormat.printer().omittingInsignificantWhitespace().print(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("unchecked") // The builder is that of the method's response type.
  private static <R> R parseResponse(MethodDescriptor<?, R> method, HttpResponse<String> response) {
    try {
      if (response.statusCode() != 200) {
        JsonNode error = MAPPER.readTree(response.body());
        throw Status.fromCodeValue(error.required("code").asInt())
            .withDescription(error.required("message").asText())
            .asRuntimeException();
      }
      var marshaller = (MethodDescriptor.PrototypeMarshaller<R>) method.getResponseMarshaller();
      Message.Builder builder = ((Message) marshaller.getMessagePrototype()).newBuilderForType();
      JsonFormat.parser().merge(response.body(), builder);
      return (R) builder.build();
    } catch (IOException e) {
      throw new UncheckedIOException(response.statusCode() + " " + response.body(), e);
    }
  }
}
