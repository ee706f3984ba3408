package dev.anabranch.server.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.rest.RestRoutes;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP API in front of handlers that the test controls. */
final class HttpConnectionTest {
  private static final String WAIT = "GET /namespaces/%s/workflows/id/history";
  private static final String DESCRIBE = "GET /namespaces/default/workflows/";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int BODY_BYTES = 1 << 20;

  @AutoClose private final LoopbackListener server = new LoopbackListener();
  private final BlockingQueue<CallContext> waitingCalls = new LinkedBlockingQueue<>();
  private final CompletableFuture<GetWorkflowExecutionHistoryResponse> history =
      new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();

  HttpConnectionTest() throws IOException {}

  @BeforeEach
  void addRoutes() {
    ApiDispatcher api = new ApiDispatcher(new SimpleMeterRegistry());
    api.register(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
        (_, context) -> {
          waitingCalls.add(context);
          return history;
        });
    api.register(
        WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
        (request, _) -> {
          var response = DescribeWorkflowExecutionResponse.newBuilder();
          response.getWorkflowExecutionInfoBuilder().setExecution(request.getExecution());
          return completedFuture(response.build());
        });
    RestRoutes.addRoutes(server.getListener(), api, server.getClock());
    StatusRoutes.addRoutes(server.getListener(), () -> true, () -> "");
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void disconnectCancelsTheCallAndFailsItsProbe() throws Exception {
    Socket client = sendRequest(WAIT.formatted("default"));
    CallContext context = waitingCalls.take();
    var cancellation = new CompletableFuture<Boolean>();
    context.addCancellationListener(() -> cancellation.complete(true));

    client.close();

    assertThat(context.probeClient()).failsWithin(TIMEOUT);
    assertThat(cancellation).succeedsWithin(TIMEOUT);
  }

  @Test
  void waitingClientPassesProbesAndGetsAnIntactResponse() throws Exception {
    Socket client = sendRequest(WAIT.formatted("default"));
    CallContext context = waitingCalls.take();
    assertThat(context.getMinSendNanos()).isEmpty();

    assertThat(context.probeClient()).succeedsWithin(TIMEOUT);
    assertThat(context.probeClient()).succeedsWithin(TIMEOUT);
    history.complete(GetWorkflowExecutionHistoryResponse.getDefaultInstance());

    assertThat(readResponse(client)).startsWith("HTTP/1.1 200 OK\r\n").endsWith("\r\n\r\n{}");
    assertThat(context.isCancelled()).isFalse();
  }

  @Test
  void callHasTheHeadersOfItsRequest() throws Exception {
    sendRequest(WAIT.formatted("default"), "Xdc-Redirection: false\r\n");

    assertThat(waitingCalls.take().getHeaders().allowsRedirection()).isFalse();
  }

  @Test
  void waitingCallsLeaveCapacityForHealthChecksAndAnotherNamespace() throws Exception {
    for (int index = 0; index < HttpCapacity.MAX_CALL_COUNT / 2; index++) {
      sendRequest(WAIT.formatted("busy"));
      waitingCalls.take();
    }

    assertThat(readResponse(sendRequest(WAIT.formatted("busy"))))
        .startsWith("HTTP/1.1 429")
        .contains("the limit is 1000");
    for (int index = 0; index < HttpCapacity.MAX_CALL_COUNT; index++) {
      openSocket();
    }
    for (String request : List.of("GET /health", "GET /metrics", DESCRIBE + "id")) {
      assertThat(readResponse(sendRequest(request))).startsWith("HTTP/1.1 200");
    }
    assertThat(sockets.get(HttpCapacity.MAX_CALL_COUNT / 2 + 1).getInputStream().read())
        .isEqualTo(-1);
  }

  @Test
  void bodiesOfOneNamespaceLeaveCapacityForAnother() throws Exception {
    BlockingQueue<Boolean> admissions = new LinkedBlockingQueue<>();
    server
        .getListener()
        .addRoute(
            "POST",
            "/held/",
            _ -> {
              admissions.add(true);
              return new CompletableFuture<>();
            });
    server
        .getListener()
        .addRoute("POST", "/served/", _ -> completedFuture(HttpReply.createText(200, "")));
    for (int index = 0; index < HttpCapacity.MAX_BODY_BYTES / BODY_BYTES; index++) {
      sendBody("POST /held/namespaces/busy", BODY_BYTES);
      admissions.take();
    }

    assertThat(readResponse(sendBody("POST /served/namespaces/busy", BODY_BYTES)))
        .startsWith("HTTP/1.1 429");
    assertThat(
            readResponse(
                sendBody("POST /served/namespaces/busy", HttpCapacity.SMALL_MESSAGE_BYTES)))
        .startsWith("HTTP/1.1 200");
    // These bodies exceed the remaining capacity unless each call releases its bytes.
    for (int index = 0; index < 32; index++) {
      assertThat(readResponse(sendBody("POST /served/namespaces/other", BODY_BYTES)))
          .startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void responsesBeyondTheLimitAreRefusedWhileClientsReadNothing() throws Exception {
    int responseBytes = 16 << 20;
    int clientCount = 16;
    for (int index = 0; index < clientCount; index++) {
      sendRequest(WAIT.formatted("default"));
      waitingCalls.take();
    }

    history.complete(
        GetWorkflowExecutionHistoryResponse.newBuilder()
            .setNextPageToken(ByteString.copyFrom(new byte[responseBytes]))
            .build());

    List<String> statusLines = new ArrayList<>();
    for (Socket client : sockets) {
      statusLines.add(new String(client.getInputStream().readNBytes(12), ISO_8859_1));
    }
    assertThat(statusLines).containsOnly("HTTP/1.1 200", "HTTP/1.1 503");
    assertThat(statusLines.stream().filter("HTTP/1.1 200"::equals).count() * responseBytes)
        .isLessThanOrEqualTo(HttpCapacity.MAX_QUEUED_RESPONSE_BYTES);
    assertThat(readResponse(sendRequest(DESCRIBE + "id"))).startsWith("HTTP/1.1 200");
  }

  @Test
  void oversizedBodyIsRefusedWithoutAReset() throws Exception {
    Socket client =
        sendRequest("POST /namespaces/default/workflows/id", "Content-Length: 8000000\r\n");
    client.getOutputStream().write(new byte[8_000_000]);

    assertThat(readResponse(client)).startsWith("HTTP/1.1 413");
  }

  @ParameterizedTest
  @ValueSource(strings = {"M%F6ller", "M\u00f6ller", "a%2", "a%zz", "id?execution.runId=%FF"})
  void urlThatIsNotUtf8IsRefused(String suffix) throws IOException {
    assertThat(readResponse(sendRequest(DESCRIBE + suffix)))
        .startsWith("HTTP/1.1 400")
        .contains("\"code\":3", "UTF-8");
  }

  /** The test writes and reads each byte as one character. */
  @ParameterizedTest
  @CsvSource({"caf%C3%A9, caf\u00c3\u00a9", "caf\u00c3\u00a9, caf\u00c3\u00a9", "a%2Fb+c, a/b+c"})
  void urlNamesTheWorkflowInUtf8(String segment, String expectedId) throws IOException {
    assertThat(readResponse(sendRequest(DESCRIBE + segment)))
        .contains("\"workflowId\":\"" + expectedId + "\"");
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getListener().getPort()));
    return socket;
  }

  private Socket sendRequest(String requestLine, String... headers) throws IOException {
    Socket socket = openSocket();
    String head =
        requestLine
            + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
            + String.join("", headers);
    socket.getOutputStream().write((head + "\r\n").getBytes(ISO_8859_1));
    return socket;
  }

  private Socket sendBody(String requestLine, int byteCount) throws IOException {
    Socket socket = sendRequest(requestLine, "Content-Length: " + byteCount + "\r\n");
    socket.getOutputStream().write(new byte[byteCount]);
    return socket;
  }

  private static String readResponse(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }
}
