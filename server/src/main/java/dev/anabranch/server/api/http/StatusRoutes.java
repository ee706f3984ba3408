package dev.anabranch.server.api.http;

import com.google.protobuf.ByteString;
import dev.anabranch.server.api.security.Principal;
import dev.anabranch.server.api.security.Role;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The routes for load balancers and monitoring. */
public final class StatusRoutes {
  private static final String PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private StatusRoutes() {}

  public static void addRoutes(
      HttpListener listener, BooleanSupplier readiness, Supplier<String> metrics) {
    listener.addPublicRoute("/health", () -> HttpReply.createText(200, "alive"));
    listener.addPublicRoute(
        "/ready",
        () ->
            readiness.getAsBoolean()
                ? HttpReply.createText(200, "ready")
                : HttpReply.createText(503, "not ready"));
    listener.addRoute(
        "GET",
        "/metrics",
        call -> {
          // Metrics name namespaces, so they need a role in all of them.
          call.getPrincipal().checkRole(Principal.ALL_NAMESPACES, Role.READER);
          return CompletableFuture.completedFuture(
              new HttpReply(200, PROMETHEUS_TYPE, ByteString.copyFromUtf8(metrics.get())));
        });
  }

  /**
   * Serves {@code /active/NAMESPACE}. An unknown namespace reads like one that is not active. A
   * balancer closes its connections after a 503, which loses the tasks in transit. HAProxy keeps
   * them after a 404, so that is the status of a node that can still finish its calls.
   */
  public static void addActiveRoute(
      HttpListener listener, BooleanSupplier readiness, Predicate<String> isActive) {
    listener.addPublicPrefix(
        "active",
        namespace -> {
          if (!isActive.test(namespace)) {
            return HttpReply.createText(503, "not active");
          }
          return readiness.getAsBoolean()
              ? HttpReply.createText(200, "active")
              : HttpReply.createText(404, "active, but not ready");
        });
  }
}
