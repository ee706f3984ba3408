package dev.anabranch.server.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.api.http.HttpCall;
import dev.anabranch.server.api.http.HttpListener;
import dev.anabranch.server.api.http.HttpReply;
import dev.anabranch.server.api.http.HttpRoute;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Passes the calls of Temporal's HTTP API to the {@link ApiDispatcher}, which also checks roles.
 */
public final class RestRoutes implements HttpRoute {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  /** Larger messages are converted one at a time, because a JSON tree is many times their size. */
  private static final int MAX_CONCURRENT_CONVERSION_BYTES = 32 << 10;

  /** A literal segment precedes a variable, because a brace follows each letter in ASCII. */
  private final ImmutableList<HttpBinding> bindings =
      Stream.of(
              WorkflowServiceGrpc.getServiceDescriptor(),
              OperatorServiceGrpc.getServiceDescriptor())
          .flatMap(service -> service.getMethods().stream())
          .flatMap(HttpBinding::listBindings)
          .sorted(Comparator.comparing(HttpBinding::template))
          .collect(ImmutableList.toImmutableList());

  private final Object conversionLock = new Object();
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
  public HttpReply handleCall(HttpCall call) {
    // An escaped slash belongs to its segment, and a plus sign is a space only in a query.
    List<String> segments =
        HttpBinding.splitPath(call.uri().getRawPath()).stream()
            .map(segment -> URLDecoder.decode(segment.replace("+", "%2B"), UTF_8))
            .toList();
    boolean isKnownPath = false;
    for (HttpBinding binding : bindings) {
      Map<String, String> pathValues = binding.matchPath(segments);
      if (pathValues != null && binding.verb().equals(call.method())) {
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

  private HttpReply serveCall(HttpCall call, HttpBinding binding, Map<String, String> pathValues) {
    ListMultimap<String, String> query =
        parseQuery(Objects.requireNonNullElse(call.uri().getRawQuery(), ""));
    boolean usesShorthand = !query.containsKey("noPayloadShorthand");
    var decoder = new RequestDecoder(binding, usesShorthand);
    var encoder = new ResponseEncoder(usesShorthand, query.containsKey("pretty"));
    try {
      Message request =
          runConversion(
              call.body().length, () -> decoder.decodeRequest(call.body(), query, pathValues));
      Message response = callMethod(binding, request, call.authorization());
      return runConversion(response.getSerializedSize(), () -> encoder.encodeResponse(response));
    } catch (ApiException error) {
      return encoder.encodeError(error);
    }
  }

  private Message callMethod(HttpBinding binding, Message request, String authorization) {
    var headers = new CallHeaders("temporal-server-http", true, authorization, false);
    var context = new CallContext(clock, CALL_TIMEOUT, headers);
    try {
      return api.call(binding.method(), request, context)
          .orTimeout(CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof TimeoutException) {
        context.cancelCall();
        throw new ApiException(
            Code.DEADLINE_EXCEEDED,
            "The call did not end within %d s.".formatted(CALL_TIMEOUT.toSeconds()));
      }
      throw ApiException.fromFailure(failure);
    }
  }

  private <T> T runConversion(int byteCount, Supplier<T> conversion) {
    if (byteCount <= MAX_CONCURRENT_CONVERSION_BYTES) {
      return conversion.get();
    }
    synchronized (conversionLock) {
      return conversion.get();
    }
  }

  private static ListMultimap<String, String> parseQuery(String rawQuery) {
    ListMultimap<String, String> values = ArrayListMultimap.create();
    for (String parameter : Splitter.on('&').omitEmptyStrings().split(rawQuery)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(parameter);
      values.put(
          URLDecoder.decode(parts.getFirst(), UTF_8),
          parts.size() == 1 ? "" : URLDecoder.decode(parts.getLast(), UTF_8));
    }
    return values;
  }
}
