package dev.anabranch.server.api.rest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.ImmutableListMultimap;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.Map;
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
    assertThat(new String(encoder.encodeResponse(request).body(), UTF_8))
        .isEqualTo("{\"workflowId\":\"path\",\"input\":[" + json + "]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "binary/encrypted | 1",
        "json/plain       | not JSON",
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

    assertThat(decodeStart(encoder.encodeResponse(request.build()).body()))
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
        Arguments.of("{\"workflowRunTimeout\":{}}", "Malformed request"),
        Arguments.of("{\"input\":[{\"_protoMessageType\":1}]}", "_protoMessageType"));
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
