package dev.anabranch.server.api.frontend;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import io.grpc.MethodDescriptor;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client API of a node without its sockets: one handler per unary gRPC method. The gRPC
 * listener and the simulator's clients both call it. Thread-safe.
 */
public final class ApiDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiDispatcher.class);

  private final MeterRegistry meterRegistry;
  private final Map<String, MethodMeters> metersByMethod = new ConcurrentHashMap<>();
  private final ScanLimiter scanLimiter = new ScanLimiter();
  private final Map<String, Registration<?, ?>> registrations = new ConcurrentHashMap<>();

  private final List<CallFilter> filters = new CopyOnWriteArrayList<>();

  public ApiDispatcher(MeterRegistry meterRegistry) {
    this.meterRegistry = meterRegistry;
  }

  /** Serves {@code method}, for example {@code WorkflowServiceGrpc.getGetSystemInfoMethod()}. */
  public <Q extends Message, R extends Message> void register(
      MethodDescriptor<Q, R> method, ApiHandler<Q, R> handler) {
    addRegistration(
        method,
        new Registration<>(
            handler,
            (request, context) ->
                handler.handleCall(request, context).thenApply(Message::toByteString)));
  }

  /**
   * Serves {@code method} with responses that arrive serialized, and are parsed only for {@link
   * #call}.
   */
  <Q extends Message, R extends Message> void registerSerialized(
      MethodDescriptor<Q, R> method, ApiHandler<Q, ByteString> handler) {
    ApiHandler<Q, R> parsingHandler =
        (request, context) ->
            handler
                .handleCall(request, context)
                .thenApply(bytes -> method.parseResponse(bytes.newInput()));
    addRegistration(method, new Registration<>(parsingHandler, handler));
  }

  /**
   * Wraps the handler of {@code method}, which must be registered. Call it before the node starts.
   */
  public <Q extends Message, R extends Message> void decorateHandler(
      MethodDescriptor<Q, R> method, UnaryOperator<ApiHandler<Q, ByteString>> decorator) {
    ApiHandler<Q, ByteString> handler = getRegistration(method).bytesHandler();
    registrations.remove(method.getFullMethodName());
    registerSerialized(method, decorator.apply(handler));
  }

  /** Applies {@code filter} to every later call, after the filters that were added before it. */
  public void addFilter(CallFilter filter) {
    filters.add(filter);
  }

  /**
   * Serves one call. The future completes on any thread and fails only with an {@link
   * ApiException}, which is {@code UNIMPLEMENTED} for a method without a handler.
   */
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      MethodDescriptor<Q, R> method, Q request, CallContext context) {
    return serveCall(
        method,
        () -> admitCall(method, request, context).messageHandler().handleCall(request, context));
  }

  /**
   * Like {@link #call}, and returns the serialized response. {@code request} was parsed from {@code
   * requestBytes}.
   */
  public <Q extends Message, R extends Message> CompletableFuture<ByteString> callSerialized(
      MethodDescriptor<Q, R> method, Q request, ByteString requestBytes, CallContext context) {
    Supplier<CompletableFuture<ByteString>> call =
        () -> admitCall(method, request, context).bytesHandler().handleCall(request, context);
    return context.runWithWireRequest(request, requestBytes, () -> serveCall(method, call));
  }

  /** Throws the refusal of a call that its headers alone decide. */
  public void checkHeaders(MethodDescriptor<?, ?> method, CallContext context) {
    try {
      filters.forEach(filter -> filter.checkHeaders(method, context));
    } catch (ApiException refusal) {
      getMeters(method).countCall(refusal.getCode());
      throw refusal;
    }
  }

  /** Like {@link #call}, without the filters. For calls that the server makes on its own behalf. */
  public <Q extends Message, R extends Message> CompletableFuture<R> callAsServer(
      MethodDescriptor<Q, R> method, Q request, CallContext context) {
    return serveCall(
        method, () -> getRegistration(method).messageHandler().handleCall(request, context));
  }

  /** Runs {@code call} for the server, within the limits of {@code method}. */
  public <R> CompletableFuture<R> runAsServer(
      MethodDescriptor<?, ?> method,
      Function<CallContext, CompletableFuture<R>> call,
      CallContext context) {
    ApiHandler<CallContext, R> handler = (_, _) -> call.apply(context);
    return serveCall(
        method, () -> scanLimiter.limitCalls(method, handler).handleCall(context, context));
  }

  private <Q, R> void addRegistration(MethodDescriptor<Q, R> method, Registration<Q, R> handlers) {
    Registration<Q, R> registration =
        new Registration<>(
            scanLimiter.limitCalls(method, handlers.messageHandler()),
            scanLimiter.limitCalls(method, handlers.bytesHandler()));
    String name = method.getFullMethodName();
    checkState(
        registrations.putIfAbsent(name, registration) == null, "%s already has a handler", name);
  }

  private <T> CompletableFuture<T> serveCall(
      MethodDescriptor<?, ?> method, Supplier<CompletableFuture<T>> call) {
    MethodMeters meters = getMeters(method);
    Timer.Sample sample = Timer.start(meterRegistry);
    CompletableFuture<T> outcome;
    try {
      outcome = call.get();
    } catch (RuntimeException failure) {
      ApiException error = translateFailure(method, failure);
      meters.countCall(error.getCode());
      return CompletableFuture.failedFuture(error);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    Futures.handleOutcome(
        outcome,
        (response, failure) -> {
          sample.stop(meters.getTimer());
          if (failure == null) {
            meters.countCall(Code.OK);
            result.complete(response);
          } else {
            ApiException error = translateFailure(method, failure);
            meters.countCall(error.getCode());
            result.completeExceptionally(error);
          }
        });
    return result;
  }

  private <Q extends Message, R> Registration<Q, R> admitCall(
      MethodDescriptor<Q, R> method, Q request, CallContext context) {
    for (CallFilter filter : filters) {
      filter.checkCall(method, request, context);
    }
    RunIdValidator.checkRequest(request);
    return getRegistration(method);
  }

  @SuppressWarnings("unchecked") // Registering ties the handler's types to the method's name.
  private <Q, R> Registration<Q, R> getRegistration(MethodDescriptor<Q, R> method) {
    Registration<Q, R> registration =
        (Registration<Q, R>) registrations.get(method.getFullMethodName());
    if (registration == null) {
      throw new ApiException(
          Code.UNIMPLEMENTED, "Anabranch does not implement " + method.getFullMethodName());
    }
    return registration;
  }

  private static ApiException translateFailure(MethodDescriptor<?, ?> method, Throwable failure) {
    if (!(Futures.unwrapFailure(failure) instanceof ApiException)) {
      LOGGER.error("Unexpected failure in {}", method.getFullMethodName(), failure);
    }
    return ApiException.fromFailure(failure);
  }

  private MethodMeters getMeters(MethodDescriptor<?, ?> method) {
    MethodMeters meters = metersByMethod.get(method.getFullMethodName());
    return meters != null
        ? meters
        : metersByMethod.computeIfAbsent(
            method.getFullMethodName(),
            _ -> new MethodMeters(meterRegistry, String.valueOf(method.getBareMethodName())));
  }

  private record Registration<Q, R>(
      ApiHandler<Q, R> messageHandler, ApiHandler<Q, ByteString> bytesHandler) {}
}
