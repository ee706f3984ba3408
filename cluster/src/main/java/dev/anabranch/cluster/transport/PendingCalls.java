package dev.anabranch.cluster.transport;

import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The calls that await a response, and their timeouts. Thread-safe.
 *
 * <p>One timer covers the earliest deadline, so a call that completes in time schedules nothing.
 * Futures complete outside the lock.
 */
final class PendingCalls {
  private static final long NO_TIMER = Long.MAX_VALUE;
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  private final NodeRuntime runtime;
  private final Executor dataTimeoutExecutor;
  private final long startNanos;
  private final Map<Long, PendingCall<?>> callsById = new HashMap<>();
  private final NavigableSet<PendingCall<?>> callsByDeadline =
      new TreeSet<>(
          Comparator.<PendingCall<?>>comparingLong(PendingCall::deadlineNanos)
              .thenComparingLong(PendingCall::id));
  private long nextCallId;
  private long timerDeadlineNanos = NO_TIMER;

  PendingCalls(NodeRuntime runtime) {
    this.runtime = runtime;
    this.dataTimeoutExecutor = runtime.createSerialExecutor("call-timeouts");
    this.startNanos = runtime.getClock().getMonotonicNanos();
    // A random first ID keeps a response to an earlier process from matching a call of this one.
    this.nextCallId = runtime.getRandom().nextLong(Long.MAX_VALUE / 2);
  }

  synchronized <R extends MessageLite> PendingCall<R> addCall(
      NodeId target, PeerMethod<?, R> method, Duration timeout) {
    long timeoutNanos = (timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT).toNanos();
    PendingCall<R> call =
        new PendingCall<>(
            nextCallId++, target, method, getNanos() + timeoutNanos, new CompletableFuture<>());
    callsById.put(call.id(), call);
    callsByDeadline.add(call);
    scheduleTimer(call.deadlineNanos());
    return call;
  }

  /** Removes and returns the call {@code callId}, if it is pending and went to {@code target}. */
  synchronized @Nullable PendingCall<?> removeCall(long callId, NodeId target) {
    PendingCall<?> call = callsById.get(callId);
    if (call == null || !call.target().equals(target)) {
      return null;
    }
    unregisterCall(call);
    return call;
  }

  synchronized List<PendingCall<?>> removeCalls(NodeId target, TrafficClass trafficClass) {
    List<PendingCall<?>> calls =
        callsByDeadline.stream()
            .filter(call -> call.method().trafficClass() == trafficClass)
            .filter(call -> call.target().equals(target))
            .toList();
    calls.forEach(this::unregisterCall);
    return calls;
  }

  synchronized int getCallCount() {
    return callsById.size();
  }

  private void unregisterCall(PendingCall<?> call) {
    callsById.remove(call.id());
    callsByDeadline.remove(call);
  }

  private void scheduleTimer(long deadlineNanos) {
    if (deadlineNanos < timerDeadlineNanos) {
      timerDeadlineNanos = deadlineNanos;
      Duration delay = Duration.ofNanos(Math.max(0, deadlineNanos - getNanos()));
      runtime.getControlLoop().schedule(delay, () -> failExpiredCalls(deadlineNanos));
    }
  }

  private void failExpiredCalls(long firedDeadlineNanos) {
    for (PendingCall<?> call : removeExpiredCalls(firedDeadlineNanos)) {
      if (call.method().trafficClass() == TrafficClass.DATA) {
        // Thousands expire under overload, and their continuations must not delay leases.
        dataTimeoutExecutor.execute(() -> call.fail("timeout"));
      } else {
        call.fail("timeout");
      }
    }
  }

  private synchronized List<PendingCall<?>> removeExpiredCalls(long firedDeadlineNanos) {
    if (firedDeadlineNanos != timerDeadlineNanos) {
      return List.of();
    }
    long nowNanos = Math.max(getNanos(), firedDeadlineNanos);
    List<PendingCall<?>> expiredCalls = new ArrayList<>();
    while (!callsByDeadline.isEmpty() && callsByDeadline.first().deadlineNanos() <= nowNanos) {
      expiredCalls.add(callsByDeadline.first());
      unregisterCall(expiredCalls.getLast());
    }
    timerDeadlineNanos = NO_TIMER;
    if (!callsByDeadline.isEmpty()) {
      scheduleTimer(callsByDeadline.first().deadlineNanos());
    }
    return expiredCalls;
  }

  private long getNanos() {
    return runtime.getClock().getMonotonicNanos() - startNanos;
  }
}
