package dev.anabranch.systemtest.limits;

import static dev.anabranch.simulator.client.RequestFactory.createExecution;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.grpc.Status.Code.UNAUTHENTICATED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getListWorkflowExecutionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateNamespaceMethod;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.anabranch.server.api.security.Authenticator;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of docs/limits.md and docs/http-api.md on headers, encodings and buffers. */
final class ProtocolLimitsIT extends RunFixture {
  private static final String START_PATH = "/api/v1/namespaces/default/workflows/incomplete";

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void enableAuthentication() throws IOException {
    String security =
        """

        security:
          api-keys:
            - {name: limits, sha256: "%s", permissions: ["*:admin"]}
        """
            .formatted(Authenticator.computeDigest(ApiClient.API_KEY));
    Files.writeString(getConfigFile(), security, StandardOpenOption.APPEND);
    waitUntil(
        "the reload of the API keys",
        () -> sendHeaders(Transport.GRPC, Map.of()).getCode() == UNAUTHENTICATED);
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void limitsAuthorizationHeader(Transport transport) {
    assertOk(sendHeaders(transport, Map.of("authorization", createCredential(16 << 10))));
    assertRefusal(
        sendHeaders(transport, Map.of("authorization", createCredential((16 << 10) + 1))),
        UNAUTHENTICATED,
        16 << 10);
  }

  /** The other headers of the call, with HPACK's 32 bytes for each, take under 1 KiB. */
  @Test
  void limitsGrpcHeaders() {
    IntFunction<Status> sendPadding =
        length ->
            sendHeaders(
                Transport.GRPC,
                Map.of("authorization", createCredential(16 << 10), "padding", "a".repeat(length)));

    assertOk(sendPadding.apply(7 << 10));
    // The client enforces the limit, which the node has announced.
    assertThat(sendPadding.apply(8 << 10).getCause()).hasMessageContaining("(%d)", 24 << 10);
  }

  @Test
  void limitsHttpHeaders() throws IOException {
    assertThat(sendHealthCheck("a: b\r\n".repeat(100))).isEqualTo(200);
    assertThat(sendHealthCheck("a: b\r\n".repeat(101))).isEqualTo(400);
    assertThat(sendHealthCheck("a: " + "b".repeat((24 << 10) - 3) + "\r\n")).isEqualTo(200);
    assertThat(sendHealthCheck("a: " + "b".repeat((24 << 10) - 2) + "\r\n")).isEqualTo(400);
  }

  @Test
  void limitsRequestAfterDecompression() {
    var stub = WorkflowServiceGrpc.newBlockingStub(grpc.getChannel()).withCompression("gzip");
    IntFunction<Status> sendStart =
        byteCount -> {
          var start = createStart(createId()).setInput(createPayloads(2 * MIB));
          int memoBytes = byteCount - start.build().getSerializedSize() - 11;
          start.getMemoBuilder().putFields("k", createPayloads(memoBytes).getPayloads(0));
          assertThat(start.build().getSerializedSize()).isEqualTo(byteCount);
          return repeatUntilAdmitted(
              () ->
                  ApiClient.toStatus(
                      CompletableFuture.runAsync(
                          () -> {
                            var _ = stub.startWorkflowExecution(start.build());
                          },
                          Runnable::run)));
        };

    assertOk(sendStart.apply(4 * MIB));
    assertRefusal(sendStart.apply(4 * MIB + 1), RESOURCE_EXHAUSTED, 4 * MIB);
  }

  @Test
  void limitsNesting() {
    IntFunction<Status> sendGroups =
        depth -> {
          UnknownFieldSet groups = UnknownFieldSet.getDefaultInstance();
          for (int level = 0; level < depth; level++) {
            var field = UnknownFieldSet.Field.newBuilder().addGroup(groups).build();
            groups = UnknownFieldSet.newBuilder().addField(1_000, field).build();
          }
          return callUntilAdmitted(
              grpc,
              getStartWorkflowExecutionMethod(),
              createStart(createId()).setUnknownFields(groups).build());
        };

    assertOk(sendGroups.apply(80));
    assertThat(sendGroups.apply(81).getCode()).isEqualTo(INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @EnumSource
  void limitsElementsOfARequest(Transport transport) {
    var start = createStart(createId()).setIdentity(createName(1_000));
    while (start.getInput().getPayloadsCount() <= 256 + start.build().getSerializedSize() / 10) {
      start.getInputBuilder().addPayloadsBuilder();
    }
    int limit = start.getInput().getPayloadsCount() - 1;

    assertRefusal(
        callUntilAdmitted(getClient(transport), getStartWorkflowExecutionMethod(), start.build()),
        INVALID_ARGUMENT,
        limit);
    start.getInputBuilder().removePayloads(0);
    assertOk(
        callUntilAdmitted(getClient(transport), getStartWorkflowExecutionMethod(), start.build()));
  }

  @Test
  void limitsMessagesOfAnHttpRequest() {
    IntFunction<Status> sendMessages =
        messageCount -> {
          var signal = REQUESTS.createSignal(workflowId, "a").toBuilder().clearInput();
          // The execution and the input are messages too.
          IntStream.range(2, messageCount)
              .forEach(
                  _ ->
                      signal
                          .getInputBuilder()
                          .addPayloadsBuilder()
                          .setData(ByteString.copyFrom(new byte[10])));
          return callUntilAdmitted(http, getSignalWorkflowExecutionMethod(), signal.build());
        };

    assertOk(sendMessages.apply(20_000));
    assertRefusal(sendMessages.apply(20_001), INVALID_ARGUMENT, 20_000);
  }

  @Test
  void limitsReflectionRequest() {
    IntFunction<Status> sendRequest =
        byteCount -> {
          var request =
              ServerReflectionRequest.newBuilder().setListServices("a".repeat(byteCount - 3));
          return grpc.getStatus(
                  ServerReflectionGrpc.getServerReflectionInfoMethod(), request.build())
              .join();
        };

    assertOk(sendRequest.apply(8 << 10));
    assertRefusal(sendRequest.apply((8 << 10) + 1), RESOURCE_EXHAUSTED, 8 << 10);
  }

  @Test
  void limitsIncompleteHttpBodies() throws IOException {
    String head =
        "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(START_PATH, ApiClient.API_KEY, MIB);
    var start = createStart(createId()).setInput(createPayloads(MIB / 2)).build();
    for (int index = 0; index < 62; index++) {
      sendText(head + " ".repeat(MIB - 1));
    }
    assertOk(callUntilAdmitted(http, getStartWorkflowExecutionMethod(), start));

    // The node can read a body after the start that follows it.
    Status status;
    do {
      sendText(head + " ".repeat(MIB - 1));
      status = callUntilAdmitted(http, getStartWorkflowExecutionMethod(), start);
    } while (status.isOk());

    assertRefusal(status, RESOURCE_EXHAUSTED, "bytes of HTTP request bodies of this namespace");
    // The refusal begins with the held bytes. Only its limit depends on the free capacity.
    long heldBytes = Long.parseLong(String.valueOf(status.getDescription()).split(" ", -1)[2]);
    assertThat(heldBytes).isBetween(64L * MIB, 64L * MIB + MIB / 8);
    assertOk(sendSignal(http, NO_INPUT));
    assertHealthyDeployment();
    closeSockets();
    waitUntil(
        "the release of the bodies",
        () -> http.getStatus(getStartWorkflowExecutionMethod(), start).join().isOk());
  }

  /** The responses would take 1 GiB. */
  @Test
  void limitsUnreadResponsesOfAConnection() throws IOException {
    var start = createStart(createId()).setInput(createPayloads(2 * MIB)).build();
    assertOk(callUntilAdmitted(grpc, getStartWorkflowExecutionMethod(), start));
    var read = REQUESTS.createHistoryRequest(createExecution(start.getWorkflowId(), ""));
    assertThat(grpc.callMethod(getGetWorkflowExecutionHistoryMethod(), read).getSerializedSize())
        .isGreaterThan(2 * MIB);
    AtomicInteger responseCount = new AtomicInteger();
    try (GrpcApiClient stalledClient = connectByGrpc()) {
      for (int index = 0; index < 512; index++) {
        // Without a request for its response, the call returns no flow-control window.
        var call =
            stalledClient
                .getChannel()
                .newCall(getGetWorkflowExecutionHistoryMethod(), CallOptions.DEFAULT);
        call.start(
            new ClientCall.Listener<>() {
              @Override
              public void onHeaders(Metadata headers) {
                responseCount.incrementAndGet();
              }
            },
            new Metadata());
        call.sendMessage(read);
        call.halfClose();
      }
      waitUntil("the first response", () -> responseCount.get() > 0);

      for (int index = 0; index < 64; index++) {
        assertOk(callUntilAdmitted(grpc, getGetWorkflowExecutionHistoryMethod(), read));
      }
      assertHealthyDeployment();
      assertThat(responseCount).hasValueLessThanOrEqualTo(96 / 2);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "anabranch.max-starts-per-second-per-node",
        "anabranch.max-calls-per-second-per-node"
      })
  void limitsRateOfANamespace(String key) {
    String namespace = registerNamespace(createId());
    var update = UpdateNamespaceRequest.newBuilder().setNamespace(namespace);
    update.getUpdateInfoBuilder().putData(key, "1");
    grpc.callMethod(getUpdateNamespaceMethod(), update.build());

    for (Transport transport : Transport.values()) {
      waitUntil(
          "a refusal",
          () ->
              getClient(transport)
                  .startCalls(
                      20,
                      getStartWorkflowExecutionMethod(),
                      _ -> createStart(createId()).setNamespace(namespace).build())
                  .stream()
                  .map(CompletableFuture::join)
                  .anyMatch(
                      status ->
                          status.getCode() == RESOURCE_EXHAUSTED
                              && status.getDescription().contains(key + "=1")));
    }
    var start = createStart(createId()).setNamespace(namespace).build();
    waitUntil(
        "the next token",
        () -> grpc.getStatus(getStartWorkflowExecutionMethod(), start).join().isOk());
  }

  private static String createCredential(int length) {
    return Strings.padEnd("Bearer", length - ApiClient.API_KEY.length(), ' ') + ApiClient.API_KEY;
  }

  private static Status sendHeaders(Transport transport, Map<String, String> headers) {
    try (ApiClient client = connectWithHeaders(transport, headers)) {
      return callUntilAdmitted(client, getListWorkflowExecutionsMethod(), REQUESTS.createList());
    }
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = openHttpSocket();
    sockets.add(socket);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  /** Returns the status code. */
  private int sendHealthCheck(String headers) throws IOException {
    Socket socket = sendText("GET /health HTTP/1.1\r\n" + headers + "\r\n");
    String statusLine =
        new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
    return Integer.parseInt(statusLine.substring("HTTP/1.1 ".length()));
  }
}
