package dev.anabranch.server.api.http;

import static com.google.common.base.Preconditions.checkState;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.api.grpc.ErrorTrailers;
import dev.anabranch.server.api.security.NodeSecurity;
import dev.anabranch.server.api.security.Principal;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the route of a request, checks its caller, and audits refusals. Thread-safe. */
final class HttpRouter {
  static final HttpRoute UNKNOWN_ROUTE =
      call -> {
        throw new ApiException(
            Code.NOT_FOUND, "no route for " + call.getMethod() + " " + call.getTarget().getPath());
      };

  private static final Logger LOG = LoggerFactory.getLogger(HttpRouter.class);

  private final NodeSecurity security;
  private final boolean loopbackOnly;
  private final Map<String, Function<String, HttpReply>> publicRoutes = new ConcurrentHashMap<>();
  private final NavigableMap<String, HttpRoute> routes = new ConcurrentSkipListMap<>();

  HttpRouter(NodeSecurity security, boolean loopbackOnly) {
    this.security = security;
    this.loopbackOnly = loopbackOnly;
  }

  static HttpReply createErrorReply(HttpRoute route, Throwable failure) {
    var error =
        new ApiException(ErrorTrailers.limitStatus(ApiException.fromFailure(failure).getStatus()));
    if (error.getCode() == Code.INTERNAL) {
      LOG.error("HTTP handler failed", failure);
    }
    return route.createErrorReply(error);
  }

  void addRoute(String method, String path, HttpRoute handler) {
    checkState(
        routes.putIfAbsent(method + " " + path, handler) == null,
        "%s %s already has a handler",
        method,
        path);
  }

  void addPublicRoute(String path, Function<String, HttpReply> handler) {
    publicRoutes.put(path, handler);
  }

  @Nullable HttpReply servePublicRoute(String path) {
    int prefixLength = path.indexOf('/', 1) + 1;
    Function<String, HttpReply> handler =
        publicRoutes.get(prefixLength == 0 ? path : path.substring(0, prefixLength));
    return handler == null ? null : handler.apply(path.substring(prefixLength));
  }

  HttpRoute findRoute(String method, String path) {
    String target = method + " " + path;
    return routes.headMap(target, true).descendingMap().entrySet().stream()
        .filter(
            route ->
                route.getKey().endsWith("/")
                    ? target.startsWith(route.getKey())
                    : target.equals(route.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(UNKNOWN_ROUTE);
  }

  /** Throws the refusal of a request that its headers alone decide. */
  HttpCall admitCall(
      HttpRequest request, RequestTarget target, HttpCapacity capacity, TcpProbe probe) {
    String method = request.method().name();
    HttpHeaders headers = request.headers();
    CallHeaders callHeaders = CallHeaders.parseHeaders(name -> headers.get(name, ""));
    Principal principal =
        auditRefusal(
            method,
            target,
            () -> {
              OriginPolicy.checkOrigin(method, headers);
              if (loopbackOnly && !security.isAuthenticationEnabled()) {
                OriginPolicy.checkLoopbackHost(headers);
              }
              return security.authenticateCaller(callHeaders.authorization());
            });
    return new HttpCall(method, target, principal, callHeaders, capacity, probe);
  }

  /** The result never fails. The API audits the refusals that fail the route's future. */
  CompletableFuture<HttpReply> serveCall(HttpRoute route, HttpCall call, Executor executor) {
    return Futures.callOnLoop(
            executor,
            () -> auditRefusal(call.getMethod(), call.getTarget(), () -> route.handleCall(call)))
        .exceptionally(failure -> createErrorReply(route, failure));
  }

  private <T> T auditRefusal(String method, RequestTarget target, Supplier<T> operation) {
    try {
      return operation.get();
    } catch (ApiException error) {
      if (error.getCode() == Code.UNAUTHENTICATED || error.getCode() == Code.PERMISSION_DENIED) {
        security.recordRefusal(method + " " + target.getPath(), error);
      }
      throw error;
    }
  }
}
