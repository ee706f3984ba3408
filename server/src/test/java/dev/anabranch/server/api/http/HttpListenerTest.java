package dev.anabranch.server.api.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Splitter;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.security.AuditLog;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

final class HttpListenerTest {
  private final AtomicInteger actionCount = new AtomicInteger();
  @AutoClose private LoopbackListener server;
  private HttpListener listener;

  @BeforeEach
  void startListener() throws IOException {
    server = new LoopbackListener();
    listener = server.getListener();
    StatusRoutes.addRoutes(listener, () -> false, () -> "");
    StatusRoutes.addActiveRoute(listener, () -> false, "local"::equals);
    listener.addRoute(
        "GET",
        "/console/",
        call -> completedFuture(HttpReply.createText(200, call.getTarget().getPath())));
    listener.addRoute(
        "POST",
        "/action",
        _ -> completedFuture(HttpReply.createText(200, "action " + actionCount.incrementAndGet())));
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

  @Test
  void refusalsOfTheListenerAndOfARouteAreAudited() throws IOException {
    listener.addRoute(
        "GET",
        "/denied",
        _ -> {
          throw new ApiException(Code.PERMISSION_DENIED, "no role");
        });
    var records = new ListAppender<ILoggingEvent>();
    var logger = (Logger) LoggerFactory.getLogger(AuditLog.LOGGER_NAME);
    records.start();
    logger.addAppender(records);
    try {
      assertThat(sendRequest("POST /action", "Origin: null")).isEqualTo(403);
      // The log admits 20 refusals per second.
      while (records.list.size() < 2) {
        assertThat(sendRequest("GET /denied", "Host: localhost")).isEqualTo(403);
      }
    } finally {
      logger.detachAppender(records);
    }

    assertThat(records.list)
        .extracting(record -> record.getKeyValuePairs().getFirst().value)
        .containsExactly("POST /action", "GET /denied");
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
