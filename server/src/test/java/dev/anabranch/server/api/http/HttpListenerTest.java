package dev.anabranch.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.api.security.NodeSecurity;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class HttpListenerTest {
  private final AtomicInteger actionCount = new AtomicInteger();
  private NodeSecurity security;
  private HttpListener listener;

  @BeforeEach
  void startListener() throws IOException {
    Address address = new Address("127.0.0.1", 0);
    NodeConfig.Site site =
        new NodeConfig.Site("s", List.of(new NodeConfig.SiteNode("n", address, null)));
    security =
        NodeSecurity.loadSecurity(
            new NodeConfigBuilder("d", new NodeId("s", "n"), Path.of("unused"), List.of(site))
                .setValue("replicas", 1)
                .build(),
            false);
    listener = HttpListener.start(address, security);
    StatusRoutes.addRoutes(listener, () -> false, () -> "");
    StatusRoutes.addActiveRoute(listener, () -> false, "local"::equals);
    listener.addRoute("GET", "/console/", call -> HttpReply.createText(200, call.uri().getPath()));
    listener.addRoute(
        "POST",
        "/action",
        _ -> HttpReply.createText(200, "action " + actionCount.incrementAndGet()));
  }

  @AfterEach
  void stopListener() {
    listener.close();
    security.close();
  }

  @ParameterizedTest
  @CsvSource({
    "GET /health, 200",
    "GET /ready, 503",
    "GET /active/local, 404",
    "GET /active/remote, 503",
    "GET /metrics, 200",
    "GET /console/a/b, 200",
    "GET /action, 404",
    "GET /metrics/a, 404"
  })
  void routesByMethodAndPath(String requestLine, int expectedStatus) throws IOException {
    assertThat(sendRequest(requestLine, "Host: localhost")).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Host: localhost:7235\r\nOrigin: http://page.example",
        "Host: localhost:7235\r\nOrigin: http://localhost:8080",
        "Host: localhost:7235\r\nOrigin: null",
        "Host: localhost:7235\r\nSec-Fetch-Site: same-site",
        "Host: page.example:7235\r\nOrigin: http://page.example:7235\r\nSec-Fetch-Site: same-origin"
      })
  void aPageOfAnotherOriginCannotTriggerAnAction(String headers) throws IOException {
    assertThat(sendRequest("POST /action", headers)).isEqualTo(403);
    assertThat(actionCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Host: [::1]:7235", "Host: localhost:7235\r\nOrigin: http://localhost:7235"})
  void theNodesOwnPageAndOtherClientsCanTriggerAnAction(String headers) throws IOException {
    assertThat(sendRequest("POST /action", headers)).isEqualTo(200);
    assertThat(actionCount).hasValue(1);
  }

  /** Uses a socket, because HTTP clients do not let a caller set the Host header. */
  private int sendRequest(String requestLine, String headers) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
      socket
          .getOutputStream()
          .write(
              (requestLine + " HTTP/1.1\r\n" + headers + "\r\n\r\n")
                  .getBytes(StandardCharsets.US_ASCII));
      String statusLine =
          new BufferedReader(
                  new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
              .readLine();
      return Integer.parseInt(Splitter.on(' ').splitToList(statusLine).get(1));
    }
  }
}
