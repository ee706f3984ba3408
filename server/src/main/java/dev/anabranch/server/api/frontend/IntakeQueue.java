package dev.anabranch.server.api.frontend;

import dev.anabranch.engine.state.Errors;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Calls that add work, and wait in arrival order while the site has a standing queue. Each task
 * result that the node stores admits a share of a call, and that share falls exponentially with the
 * delay. The intake thus follows the site's actual speed, whatever the offered load. See
 * journal/intake-queues.md. Not thread-safe.
 */
final class IntakeQueue {
  /** Up to this delay of tasks, no call waits. */
  static final double TARGET_DELAY_MILLIS = 100;

  static final int MIN_CALLS_PER_SECOND = 5;
  static final int MAX_WAITING_COUNT = 4_000;

  /** A standing queue is released at twice the recent rate plus this, so that it is no burst. */
  private static final double RAMP_CALLS_PER_SECOND = 50;

  private static final double MAX_CALLS_PER_RESULT = 0.5;
  private static final double RATE_TIME_CONSTANT_SECONDS = 0.5;
  private static final Duration STANDING_QUEUE_AGE = Duration.ofSeconds(1);

  /** What a call adds. A start adds many steps, so starts give way first. */
  enum Kind {
    START("New workflows", 15),
    SIGNAL("Some signals and updates", 250);

    private final String description;
    private final double halvingMillis;

    Kind(String description, double halvingMillis) {
      this.description = description;
      this.halvingMillis = halvingMillis;
    }
  }

  /** {@code admission} fails at {@code expiryNanos}, or once the call is cancelled. */
  record WaitingCall(
      long arrivalNanos,
      long expiryNanos,
      BooleanSupplier isCancelled,
      CompletableFuture<Boolean> admission) {}

  private final Kind kind;
  private final Queue<WaitingCall> calls = new ArrayDeque<>();
  private double tokenCount = MIN_CALLS_PER_SECOND;
  private double admittedPerSecond;
  private double delayMillis;
  private long resultCount;
  private long updateNanos;

  /** {@code resultCount} is the node's total of stored task results. */
  IntakeQueue(Kind kind, double delayMillis, long resultCount, long nowNanos) {
    this.kind = kind;
    this.delayMillis = delayMillis;
    this.resultCount = resultCount;
    this.updateNanos = nowNanos;
  }

  void addCall(WaitingCall call) {
    if (calls.isEmpty() && takeToken()) {
      call.admission().complete(true);
    } else if (calls.size() < MAX_WAITING_COUNT) {
      calls.add(call);
    } else {
      prepareRefusal(call).run();
    }
  }

  boolean isIdle() {
    return calls.isEmpty() && delayMillis <= TARGET_DELAY_MILLIS;
  }

  /** Returns the tasks that admit or refuse calls. The caller runs them outside its lock. */
  List<Runnable> releaseCalls(double newDelayMillis, long newResultCount, long nowNanos) {
    delayMillis = newDelayMillis;
    addTokens(newResultCount - resultCount, nowNanos);
    resultCount = newResultCount;
    List<Runnable> completions = new ArrayList<>();
    calls.removeIf(
        call ->
            (nowNanos - call.expiryNanos() >= 0 || call.isCancelled().getAsBoolean())
                && completions.add(prepareRefusal(call)));
    while (!calls.isEmpty() && takeToken()) {
      WaitingCall call = calls.remove();
      completions.add(() -> call.admission().complete(true));
    }
    return completions;
  }

  private void addTokens(long addedResultCount, long nowNanos) {
    double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
    updateNanos = nowNanos;
    admittedPerSecond *= StrictMath.exp(-elapsedSeconds / RATE_TIME_CONSTANT_SECONDS);
    double addedCount = MAX_WAITING_COUNT;
    if (delayMillis > TARGET_DELAY_MILLIS) {
      double callsPerResult =
          MAX_CALLS_PER_RESULT
              * StrictMath.pow(2, (TARGET_DELAY_MILLIS - delayMillis) / kind.halvingMillis);
      addedCount = addedResultCount * callsPerResult + MIN_CALLS_PER_SECOND * elapsedSeconds;
    }
    if (!calls.isEmpty()
        && nowNanos - calls.element().arrivalNanos() > STANDING_QUEUE_AGE.toNanos()) {
      addedCount =
          Math.min(addedCount, (2 * admittedPerSecond + RAMP_CALLS_PER_SECOND) * elapsedSeconds);
    }
    tokenCount = Math.min(tokenCount, MIN_CALLS_PER_SECOND) + addedCount;
  }

  private boolean takeToken() {
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    admittedPerSecond += 1 / RATE_TIME_CONSTANT_SECONDS;
    return true;
  }

  private Runnable prepareRefusal(WaitingCall call) {
    String message =
        kind.description
            + " are refused while tasks wait "
            + Math.round(delayMillis)
            + " ms on average for saturated nodes";
    return () ->
        call.admission()
            .completeExceptionally(
                Errors.createResourceExhausted(
                    ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED, message));
  }
}
