package dev.anabranch.server.api.http;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.rpc.Code;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.security.NodeSecurity;
import dev.anabranch.server.api.security.Principal;
import dev.anabranch.server.config.Address;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves HTTP routes, each request on a virtual thread, so handlers can block.
 *
 * <p>Every route but a public one needs a credential if the node requires them, and is closed to
 * pages of other origins. A handler can throw an {@link ApiException}.
 */
public final class HttpListener implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);
  private static final int MAX_BODY_BYTES = 1 << 20;

  /**
   * The JDK's server has no limits by default, and reads its options from system properties only.
   * It writes a body apart from its headers, which Nagle's algorithm would delay by 40 ms.
   */
  private static final ImmutableMap<String, String> SERVER_OPTIONS =
      ImmutableMap.of(
          "jdk.httpserver.maxConnections",
          "1000",
          "sun.net.httpserver.maxReqTime",
          "20",
          "sun.net.httpserver.maxRspTime",
          "300",
          "sun.net.httpserver.nodelay",
          "true");

  private final HttpServer server;
  private final NodeSecurity security;
  private final boolean loopbackOnly;
  private final Map<String, Function<String, HttpReply>> publicRoutes = new ConcurrentHashMap<>();
  private final NavigableMap<String, HttpRoute> routes = new ConcurrentSkipListMap<>();

  private HttpListener(HttpServer server, NodeSecurity security) {
    this.server = server;
    this.security = security;
    this.loopbackOnly = server.getAddress().getAddress().isLoopbackAddress();
  }

  public static HttpListener start(Address address, NodeSecurity security) throws IOException {
    SERVER_OPTIONS.forEach(System.getProperties()::putIfAbsent);
    HttpServer server = createServer(security.createHttpContext());
    try {
      server.bind(address.resolveHost(), 0);
    } catch (IOException e) {
      server.stop(0);
      throw new IOException("cannot listen for HTTP on " + address + ": " + e.getMessage(), e);
    }
    HttpListener listener = new HttpListener(server, security);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", listener::handleExchange);
    server.start();
    return listener;
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /**
   * Serves {@code method} on {@code path}. A path that ends in a slash also covers the paths below
   * it that have no route of their own. The handler checks the principal's roles. A {@code GET}
   * handler must not change anything.
   */
  public void addRoute(String method, String path, HttpRoute handler) {
    checkState(
        routes.putIfAbsent(method + " " + path, handler) == null,
        "%s %s already has a handler",
        method,
        path);
  }

  /** Serves {@code path} to anyone. */
  void addPublicRoute(String path, Supplier<HttpReply> handler) {
    publicRoutes.put(path, _ -> handler.get());
  }

  /** Serves the paths that start with {@code /segment/} to anyone. The handler gets the rest. */
  void addPublicPrefix(String segment, Function<String, HttpReply> handler) {
    publicRoutes.put("/" + segment + "/", handler);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer createServer(@Nullable SSLContext tlsContext) throws IOException {
    if (tlsContext == null) {
      return HttpServer.create();
    }
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = Objects.requireNonNullElse(exchange.getRequestURI().getPath(), "");
      HttpRoute route = findRoute(exchange.getRequestMethod(), path);
      HttpReply reply;
      try {
        reply = serveRequest(exchange, path, route);
      } catch (RuntimeException e) {
        reply = route.createErrorReply(ApiException.fromFailure(e));
        if (reply.status() == 500) {
          LOG.error("HTTP handler failed", e);
        }
      }
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", reply.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
      if (reply.status() == 401) {
        headers.set("WWW-Authenticate", "Basic realm=\"Anabranch\"");
      }
      boolean hasBody = reply.body().length > 0 && !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(reply.status(), hasBody ? reply.body().length : -1);
      if (hasBody) {
        exchange.getResponseBody().write(reply.body());
      }
    }
  }

  private HttpReply serveRequest(HttpExchange exchange, String path, HttpRoute route)
      throws IOException {
    int prefixLength = path.indexOf('/', 1) + 1;
    Function<String, HttpReply> publicHandler =
        publicRoutes.get(prefixLength == 0 ? path : path.substring(0, prefixLength));
    if (publicHandler != null) {
      return publicHandler.apply(path.substring(prefixLength));
    }
    Headers headers = exchange.getRequestHeaders();
    OriginPolicy.checkOrigin(exchange.getRequestMethod(), headers);
    if (loopbackOnly && !security.isAuthenticationEnabled()) {
      OriginPolicy.checkLoopbackHost(headers);
    }
    String authorization = Objects.requireNonNullElse(headers.getFirst("Authorization"), "");
    Principal principal =
        security.authenticateHttpCaller(exchange.getRequestMethod() + " " + path, authorization);
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      String message = "the body exceeds " + MAX_BODY_BYTES + " bytes";
      HttpReply refusal = route.createErrorReply(new ApiException(Code.INVALID_ARGUMENT, message));
      return new HttpReply(413, refusal.contentType(), refusal.body());
    }
    return route.handleCall(
        new HttpCall(
            exchange.getRequestMethod(), exchange.getRequestURI(), body, principal, authorization));
  }

  private HttpRoute findRoute(String method, String path) {
    String target = method + " " + path;
    return routes.headMap(target, true).descendingMap().entrySet().stream()
        .filter(
            route ->
                route.getKey().endsWith("/")
                    ? target.startsWith(route.getKey())
                    : target.equals(route.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(
            _ -> {
              throw new ApiException(Code.NOT_FOUND, "no route for " + target);
            });
  }
}
