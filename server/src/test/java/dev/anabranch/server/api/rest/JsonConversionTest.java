package dev.anabranch.server.api.rest;

import static dev.anabranch.server.api.rest.JsonTrees.parseJson;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.ImmutableListMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class JsonConversionTest {
  private final ResponseEncoder encoder =
      new ResponseEncoder(/* usesShorthand= */ true, /* isPretty= */ false);

  @ParameterizedTest
  @ValueSource(strings = {"12345678901234567890", "1.50", "-0.0", "[]", "{\"a\":null}", "\"<&>\""})
  void payloadKeepsItsText(String json) {
    var request = decodeStart(("{\"input\":[" + json + "]}").getBytes(UTF_8));

    assertThat(request.getInput().getPayloads(0).getData().toStringUtf8()).isEqualTo(json);
    assertThat(encoder.encodeResponse(request).body().toStringUtf8())
        .isEqualTo("{\"workflowId\":\"path\",\"input\":[" + json + "]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "binary/encrypted | 1",
        "json/plain       | not JSON",
        "json/plain       | \ufeff1",
        "json/plain       | \"\t\"",
        "json/plain       | 1 2",
        "json/protobuf    | {}",
        "json/plain       | {\"_protoMessageType\":\"a\"}",
        "json/plain       | {\"metadata\":{\"encoding\":\"AA==\"},\"data\":\"AA==\"}"
      })
  void payloadWithoutAnExactShorthandSurvivesARoundTrip(String encoding, String data) {
    var request = StartWorkflowExecutionRequest.newBuilder().setWorkflowId("path");
    request
        .getInputBuilder()
        .addPayloads(
            Payload.newBuilder()
                .putMetadata("encoding", ByteString.copyFromUtf8(encoding))
                .setData(ByteString.copyFromUtf8(data)));

    assertThat(decodeStart(encoder.encodeResponse(request.build()).body().toByteArray()))
        .isEqualTo(request.build());
  }

  @ParameterizedTest
  @ValueSource(strings = {"workflowId", "workflow_id"})
  void pathOverridesTheBody(String name) {
    assertThat(decodeStart(("{\"" + name + "\":\"body\"}").getBytes(UTF_8)).getWorkflowId())
        .isEqualTo("path");
  }

  @ParameterizedTest
  @MethodSource("listInvalidBodies")
  void invalidBodyIsRefusedWithItsCause(String body, String expectedCause) {
    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> decodeStart(body.getBytes(ISO_8859_1)))
        .withMessageContaining(expectedCause)
        .matches(error -> error.getCode() == Code.INVALID_ARGUMENT);
  }

  private static Stream<Arguments> listInvalidBodies() {
    return Stream.of(
        Arguments.of("{} {}", "malformed JSON at line 1 column 5"),
        Arguments.of("{'identity':'a'}", "malformed JSON"),
        Arguments.of("{\"identity\":\"\u00ff\"}", "not UTF-8"),
        Arguments.of("{\"input\":" + "[".repeat(100_000), "Nesting limit"),
        Arguments.of("{\"input\":[" + "0,".repeat(100_000) + "0]}", "more than 20000 payloads"),
        Arguments.of("{\"retryPolicy\":{\"maximumAttempts\":1e999999999}}", "maximumAttempts"),
        Arguments.of("{\"workflowIdReusePolicy\":\"" + "1".repeat(1 << 20) + "\"}", "no value"),
        Arguments.of("{\"identity\":\"\\ud800\"}", "Unpaired surrogate"),
        Arguments.of("{\"workflowRunTimeout\":{}}", "Malformed request"),
        Arguments.of("{\"input\":[{\"_protoMessageType\":1}]}", "_protoMessageType"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2097-25-03T00:00:00Z", "2097-02-30T00:00:00Z", "2097-01-01T00:00:00+99:00"})
  void invalidDateIsRefused(String date) {
    byte[] body = ("{\"schedule\":{\"spec\":{\"endTime\":\"" + date + "\"}}}").getBytes(UTF_8);
    var binding =
        HttpBinding.listBindings(WorkflowServiceGrpc.getCreateScheduleMethod()).toList().getFirst();

    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> RequestDecoder.decodeBody(binding.method(), body))
        .withMessageContaining("endTime is not a valid");
  }

  @Test
  void storedDurationBeyondProtobufsRangeIsPrinted() {
    var message = StartWorkflowExecutionRequest.newBuilder();
    message.getWorkflowRunTimeoutBuilder().setSeconds(Long.MAX_VALUE);

    assertThat(encoder.encodeResponse(message.build()).body().toStringUtf8())
        .isEqualTo("{\"workflowRunTimeout\":\"315576000000s\"}");
  }

  @Test
  void nestedPayloadIsPrintedWithinAMultipleOfItsSize() {
    String json = "[".repeat(200) + "0,".repeat(200_000) + "0" + "]".repeat(200);
    var message = decodeStart(("{\"input\":[" + json + "]}").getBytes(UTF_8));
    var prettyEncoder = new ResponseEncoder(/* usesShorthand= */ true, /* isPretty= */ true);

    assertThat(prettyEncoder.encodeResponse(message).body())
        .isEqualTo(encoder.encodeResponse(message).body());
    assertThat(prettyEncoder.encodeResponse(decodeStart(new byte[0])).body().toStringUtf8())
        .isEqualTo("{\n  \"workflowId\": \"path\"\n}");
  }

  @Test
  void fullFormIsThatOfProtobufsPrinter() throws IOException {
    var fullFormEncoder = new ResponseEncoder(/* usesShorthand= */ false, /* isPretty= */ false);
    Random random = new Random(1);
    var methods = new ArrayList<>(WorkflowServiceGrpc.getServiceDescriptor().getMethods());
    methods.addAll(AdminServiceGrpc.getServiceDescriptor().getMethods());
    for (var method : methods) {
      var prototype = (Message) method.parseResponse(InputStream.nullInputStream());
      Message message = fillMessage(prototype.newBuilderForType(), random, 6);

      assertThat(parseJson(fullFormEncoder.encodeResponse(message).body().toByteArray()))
          .isEqualTo(parseJson(JsonFormat.printer().print(message).getBytes(UTF_8)));
      assertThat(parseJson(ResponseEncoder.encodeWithDefaults(message).body().toByteArray()))
          .isEqualTo(
              parseJson(
                  JsonFormat.printer()
                      .includingDefaultValueFields()
                      .print(message)
                      .getBytes(UTF_8)));
    }
  }

  private static Message fillMessage(Message.Builder message, Random random, int depth) {
    if (message.getDescriptorForType().getFile().getPackage().equals("google.protobuf")) {
      return message.build();
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (depth == 0 || random.nextInt(3) == 0) {
        continue;
      }
      Object value =
          switch (field.getJavaType()) {
            case INT -> random.nextInt();
            case LONG -> random.nextLong();
            case FLOAT -> random.nextBoolean() ? Float.NaN : random.nextFloat();
            case DOUBLE -> random.nextBoolean() ? Double.NEGATIVE_INFINITY : random.nextDouble();
            case BOOLEAN -> random.nextBoolean();
            case STRING -> "<\"\u00e9\n";
            case BYTE_STRING -> ByteString.copyFromUtf8("???>>");
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(9));
            case MESSAGE -> fillMessage(message.newBuilderForField(field), random, depth - 1);
          };
      message.setField(field, field.isRepeated() ? List.of(value) : value);
    }
    return message.build();
  }

  @Test
  void everyPathVariableNamesAField() {
    var bindings =
        WorkflowServiceGrpc.getServiceDescriptor().getMethods().stream()
            .flatMap(HttpBinding::listBindings)
            .toList();

    assertThat(bindings).hasSizeGreaterThan(200);
    for (HttpBinding binding : bindings) {
      Map<String, String> values = binding.matchPath(HttpBinding.splitPath(binding.template()));
      var request =
          new RequestDecoder(binding, /* usesShorthand= */ true)
              .decodeRequest(new byte[0], ImmutableListMultimap.of(), values);
      assertThat(values.values()).allMatch(request.toString()::contains, binding.template());
    }
  }

  private static StartWorkflowExecutionRequest decodeStart(byte[] body) {
    HttpBinding binding =
        HttpBinding.listBindings(WorkflowServiceGrpc.getStartWorkflowExecutionMethod())
            .findFirst()
            .orElseThrow();
    return (StartWorkflowExecutionRequest)
        new RequestDecoder(binding, /* usesShorthand= */ true)
            .decodeRequest(body, ImmutableListMultimap.of(), Map.of("workflow_id", "path"));
  }
}
