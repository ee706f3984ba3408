package dev.anabranch.systemtest.limits;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Calls one node without an SDK's retries. A failure is a {@code StatusRuntimeException}. */
interface ApiClient extends AutoCloseable {
  String API_KEY = "limits";

  /** A node without API keys ignores the credential. */
  Map<String, String> DEFAULT_HEADERS = Map.of("authorization", "Bearer " + API_KEY);

  <Q, R> CompletableFuture<R> sendCall(MethodDescriptor<Q, R> method, Q request);

  /** Cancels the calls in progress. */
  @Override
  void close();

  default <Q, R> R callMethod(MethodDescriptor<Q, R> method, Q request) {
    return sendCall(method, request).join();
  }

  default <Q, R> CompletableFuture<Status> getStatus(MethodDescriptor<Q, R> method, Q request) {
    return toStatus(sendCall(method, request));
  }

  static CompletableFuture<Status> toStatus(CompletableFuture<?> call) {
    return call.handle((_, failure) -> failure == null ? Status.OK : Status.fromThrowable(failure));
  }

  /** Starts {@code callCount} calls at once. */
  default <Q, R> List<CompletableFuture<Status>> startCalls(
      int callCount, MethodDescriptor<Q, R> method, IntFunction<Q> requestFactory) {
    return IntStream.range(0, callCount)
        .mapToObj(index -> getStatus(method, requestFactory.apply(index)))
        .toList();
  }
}
