package dev.anabranch.server.api.rest;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.grpc.ErrorTrailers;
import dev.anabranch.server.api.http.HttpCall;
import dev.anabranch.server.api.http.HttpListener;
import dev.anabranch.server.api.http.HttpReply;
import dev.anabranch.server.api.http.HttpRoute;
import io.grpc.MethodDescriptor;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * Passes the calls of Temporal's HTTP API to the {@link ApiDispatcher}, which also checks roles.
 */
public final class RestRoutes implements HttpRoute {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  /** A literal segment precedes a variable, because a brace follows each letter in ASCII. */
  private final ImmutableList<HttpBinding> bindings =
      Stream.of(
              WorkflowServiceGrpc.getServiceDescriptor(),
              OperatorServiceGrpc.getServiceDescriptor())
          .flatMap(service -> service.getMethods().stream())
          .flatMap(HttpBinding::listBindings)
          .sorted(Comparator.comparing(HttpBinding::template))
          .collect(ImmutableList.toImmutableList());

  private final ApiDispatcher api;
  private final NodeClock clock;

  private RestRoutes(ApiDispatcher api, NodeClock clock) {
    this.api = api;
    this.clock = clock;
  }

  public static void addRoutes(HttpListener listener, ApiDispatcher api, NodeClock clock) {
    RestRoutes routes = new RestRoutes(api, clock);
    routes.bindings.stream()
        .map(HttpBinding::getLiteralPrefix)
        .distinct()
        .forEach(
            prefix ->
                Stream.of("GET", "POST", "DELETE")
                    .forEach(verb -> listener.addRoute(verb, prefix, routes)));
  }

  @Override
  public CompletableFuture<HttpReply> handleCall(HttpCall call) {
    List<String> segments = call.getTarget().segments();
    boolean isKnownPath = false;
    for (HttpBinding binding : bindings) {
      Map<String, String> pathValues = binding.matchPath(segments);
      if (pathValues != null && binding.verb().equals(call.getMethod())) {
        return serveCall(call, binding, pathValues);
      }
      isKnownPath |= pathValues != null;
    }
    throw isKnownPath
        ? new ApiException(Code.UNIMPLEMENTED, "Method Not Allowed")
        : new ApiException(Code.NOT_FOUND, "Not Found");
  }

  @Override
  public HttpReply createErrorReply(ApiException error) {
    return new ResponseEncoder(/* usesShorthand= */ true, /* isPretty= */ false).encodeError(error);
  }

  private CompletableFuture<HttpReply> serveCall(
      HttpCall call, HttpBinding binding, Map<String, String> pathValues) {
    MethodDescriptor<Message, Message> method = binding.method();
    call.getPrincipal().checkMethod(method, pathValues.getOrDefault("namespace", ""));
    ListMultimap<String, String> query = call.getTarget().query();
    boolean usesShorthand = !query.containsKey("noPayloadShorthand");
    var decoder = new RequestDecoder(binding, usesShorthand);
    var encoder = new ResponseEncoder(usesShorthand, query.containsKey("pretty"));
    CallContext context = call.createContext(clock, CALL_TIMEOUT);
    return call.decodeBody(body -> decoder.decodeRequest(body, query, pathValues))
        .thenCompose(request -> callMethod(method, request, context))
        .thenCompose(
            response ->
                call.encodeResponse(
                    response,
                    bytes -> encoder.encodeResponse(method.parseResponse(bytes.newInput()))))
        .exceptionally(
            failure -> {
              context.discardResponse();
              var error = Futures.requireApiException(failure);
              return encoder.encodeError(
                  new ApiException(ErrorTrailers.limitStatus(error.getStatus())));
            });
  }

  private CompletableFuture<ByteString> callMethod(
      MethodDescriptor<Message, Message> method, Message request, CallContext context) {
    return api.callSerialized(method, request, request.toByteString(), context)
        .orTimeout(context.getRemainingTime().toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            failure -> {
              if (Futures.unwrapFailure(failure) instanceof TimeoutException) {
                context.cancelCall();
                throw new ApiException(
                    Code.DEADLINE_EXCEEDED,
                    "The call did not end within %d s.".formatted(CALL_TIMEOUT.toSeconds()));
              }
              throw ApiException.fromFailure(failure);
            });
  }
}
