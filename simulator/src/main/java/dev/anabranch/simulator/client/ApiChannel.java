package dev.anabranch.simulator.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.environment.Scheduler;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to a site. It keeps its node until a call times out or the connection
 * breaks. Futures complete outside any node, and fail only with an {@link ApiException}.
 */
public final class ApiChannel {
  /** The timeout of one attempt in the Java SDK. */
  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
  private static final Backoff RETRY_BACKOFF =
      new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));
  private static final long MAX_LATENCY_NANOS = 500_000;

  /** After this many timeouts in a row, a balancer's health check has excluded a paused node. */
  private static final int MAX_TIMEOUT_COUNT_PER_NODE = 3;

  private final Scheduler scheduler;

  private final CallHeaders headers;
  private final SplittableRandom random;
  private final Set<Attempt<?, ?>> attempts = new LinkedHashSet<>();
  private final Map<ApiEndpoint, OptionalLong> lastProbeNanos = new HashMap<>();
  private SiteBalancer balancer;
  private @Nullable ApiEndpoint endpoint;
  private @Nullable ApiEndpoint timedOutEndpoint;
  private int timeoutCount;
  private int connectionEpoch;
  private boolean isClosed;

  ApiChannel(Scheduler scheduler, SiteBalancer balancer, CallHeaders headers) {
    this.scheduler = scheduler;
    this.balancer = balancer;
    this.headers = headers;
    this.random = scheduler.splitRandom();
  }

  public static boolean isRetryable(Throwable failure) {
    return switch (ApiException.fromFailure(failure).getCode()) {
      case UNAVAILABLE, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED, ABORTED -> true;
      default -> false;
    };
  }

  public String getSite() {
    return balancer.getSite();
  }

  /** Like {@link #call}, for a client that needs neither the response nor an error status. */
  public <Q extends Message, R extends Message> void sendCall(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    Futures.logUnexpectedFailure(call(method, request, timeout));
  }

  /** Like {@link #sendCall}, with the retries of {@link #callWithRetries}. */
  public <Q extends Message, R extends Message> void sendCallWithRetries(
      MethodDescriptor<Q, R> method, Q request) {
    Futures.logUnexpectedFailure(callWithRetries(method, request));
  }

  /** Makes one attempt. */
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    if (isClosed) {
      return new CompletableFuture<>();
    }
    Attempt<Q, R> attempt = new Attempt<>(method, request, timeout);
    attempts.add(attempt);
    runAfterLatency(attempt::connect);
    return attempt.result;
  }

  /** Repeats {@code request} after retryable errors for one minute, as the Java SDK does. */
  public <Q extends Message, R extends Message> CompletableFuture<R> callWithRetries(
      MethodDescriptor<Q, R> method, Q request) {
    CompletableFuture<R> result = new CompletableFuture<>();
    long deadlineNanos = scheduler.getNowNanos() + RETRY_TIMEOUT.toNanos();
    retryCall(
        () -> call(method, request, CALL_TIMEOUT), result, RETRY_BACKOFF.minDelay(), deadlineNanos);
    return result;
  }

  /** Breaks the connection, and sends later calls and retries to {@code site}. */
  public void moveToSite(SiteBalancer site) {
    List.copyOf(attempts).forEach(attempt -> attempt.failLocally(Code.UNAVAILABLE, "client moved"));
    balancer = site;
    endpoint = null;
  }

  /** Cancels the calls in flight, and keeps the connection. */
  public void cancelCalls() {
    ApiEndpoint connection = endpoint;
    List.copyOf(attempts).forEach(attempt -> attempt.failLocally(Code.CANCELLED, "cancelled"));
    endpoint = connection;
  }

  /** Cancels all calls, as the death of the client does. Their futures never complete. */
  public void close() {
    isClosed = true;
    List.copyOf(attempts).forEach(attempt -> attempt.failLocally(Code.CANCELLED, "client died"));
  }

  private <R> void retryCall(
      Supplier<CompletableFuture<R>> call,
      CompletableFuture<R> result,
      Duration backoff,
      long deadlineNanos) {
    scheduler.handleOutcome(
        call.get(),
        result::complete,
        failure -> {
          if (isRetryable(failure) && scheduler.getNowNanos() < deadlineNanos) {
            Duration nextBackoff = RETRY_BACKOFF.getNextDelay(backoff);
            scheduler.schedule(backoff, () -> retryCall(call, result, nextBackoff, deadlineNanos));
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private void runAfterLatency(Runnable task) {
    scheduler.scheduleNanos(random.nextLong(MAX_LATENCY_NANOS), task);
  }

  private final class Attempt<Q extends Message, R extends Message> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final long startNanos = scheduler.getNowNanos();
    private final Runnable disconnectListener = this::handleDisconnect;
    private final MethodDescriptor<Q, R> method;
    private final Q request;
    private final Duration timeout;
    private final ScheduledTask timeoutTask;
    private @Nullable ApiEndpoint server;
    private @Nullable CallContext context;

    Attempt(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      this.method = method;
      this.request = request;
      this.timeout = timeout;
      this.timeoutTask = scheduler.schedule(timeout, this::handleTimeout);
    }

    void connect() {
      if (!attempts.contains(this)) {
        return;
      }
      if (endpoint == null
          || !endpoint.getProcess().isAlive()
          || endpoint.getConnectionEpoch() != connectionEpoch) {
        endpoint =
            balancer.selectEndpoint(
                timeoutCount >= MAX_TIMEOUT_COUNT_PER_NODE ? timedOutEndpoint : null);
      }
      ApiEndpoint target = endpoint;
      if (target == null) {
        failLocally(Code.UNAVAILABLE, "no node of " + getSite() + " accepts connections");
        return;
      }
      connectionEpoch = target.getConnectionEpoch();
      server = target;
      target.addDisconnectListener(disconnectListener);
      target.getProcess().getNetworkExecutor().execute(() -> serveCall(target));
    }

    void failLocally(Code code, String message) {
      if (!attempts.contains(this)) {
        return;
      }
      endpoint = null;
      if (server != null) {
        // The cancellation follows the request on its connection, so the context exists by then.
        server
            .getProcess()
            .getNetworkExecutor()
            .execute(() -> requireNonNull(context).cancelCall());
      }
      finishCall(null, new ApiException(code, message));
    }

    private void handleTimeout() {
      timeoutCount = server == timedOutEndpoint ? timeoutCount + 1 : 1;
      timedOutEndpoint = server;
      failLocally(Code.DEADLINE_EXCEEDED, "client timeout");
    }

    private void handleDisconnect() {
      failLocally(Code.UNAVAILABLE, "connection reset");
    }

    private void serveCall(ApiEndpoint target) {
      context = new CallContext(target.getProcess().getClock(), timeout, headers);
      context.setClientProbe(
          () -> probeClient(target), lastProbeNanos.getOrDefault(target, OptionalLong.empty()));
      Futures.handleOutcome(
          target.getApi().call(method, request, context),
          (response, failure) -> {
            if (target.getProcess().isAlive()) {
              runAfterLatency(() -> receiveResponse(response, failure));
            }
          });
    }

    /** The acknowledgement follows an earlier cancellation on the connection. */
    private CompletableFuture<Void> probeClient(ApiEndpoint target) {
      var probeNanos = OptionalLong.of(target.getProcess().getClock().getMonotonicNanos());
      CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
      runAfterLatency(
          () ->
              target
                  .getProcess()
                  .getNetworkExecutor()
                  .execute(() -> acknowledgement.complete(null)));
      return acknowledgement.thenRun(() -> lastProbeNanos.put(target, probeNanos));
    }

    private void receiveResponse(@Nullable R response, @Nullable Throwable failure) {
      if (balancer.shouldLoseResponse()) {
        failLocally(Code.UNAVAILABLE, "response lost");
      } else if (attempts.contains(this)) {
        timeoutCount = 0;
        finishCall(response, failure == null ? null : ApiException.fromFailure(failure));
      }
    }

    private void finishCall(@Nullable R response, @Nullable ApiException error) {
      attempts.remove(this);
      timeoutTask.cancel();
      if (server != null) {
        server.removeDisconnectListener(disconnectListener);
      }
      balancer.reportCall(
          new CallRecord(getSite(), request, response, error, startNanos, scheduler.getNowNanos()));
      if (isClosed) {
        return;
      }
      if (error != null) {
        result.completeExceptionally(error);
      } else {
        result.complete(requireNonNull(response));
      }
    }
  }
}
