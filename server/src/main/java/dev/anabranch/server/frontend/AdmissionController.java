package dev.anabranch.server.frontend;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.matching.ResourceErrors;
import dev.anabranch.server.matching.StandingQueueDetector;
import dev.anabranch.server.partition.WorkflowKey;
import dev.anabranch.server.workflow.WorkflowMethod;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * Bounds the workflow calls in progress on this node, and refuses the rest before they cost a
 * partition anything. Concurrent admissions can exceed a limit by one call each. Thread-safe.
 *
 * <p>A namespace can hold only as many calls as the node has free. One namespace alone therefore
 * gets half of the capacity, and another always finds room.
 */
final class AdmissionController {
  static final int MAX_CALL_COUNT = 64_000;
  static final int MAX_CALLS_PER_WORKFLOW = 10_000;
  static final int MAX_LONG_POLL_COUNT = 100_000;
  static final long MAX_REQUEST_BYTES = 128 << 20;

  /** Workflows share counters by hash, which bounds the memory and needs no removal. */
  private static final int WORKFLOW_COUNTER_COUNT = 16_384;

  /** A majority, so that the partitions of one dead node do not stop all starts. */
  private static final int MAX_SLOW_RESULT_PERCENT = 50;

  private final NodeClock clock;
  private final BooleanSupplier hasOverloadBacklog;
  private final StandingQueueDetector taskResultDetector;
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicInteger longPollCount = new AtomicInteger();
  private final AtomicLong requestBytes = new AtomicLong();
  private final AtomicIntegerArray workflowCallCounts =
      new AtomicIntegerArray(WORKFLOW_COUNTER_COUNT);
  private final Map<String, NamespaceLimits> limitsByNamespace = new ConcurrentHashMap<>();

  AdmissionController(NodeClock clock, BooleanSupplier hasOverloadBacklog) {
    this.hasOverloadBacklog = hasOverloadBacklog;
    this.clock = clock;
    this.taskResultDetector =
        new StandingQueueDetector(MAX_SLOW_RESULT_PERCENT, clock.getMonotonicNanos());
  }

  /**
   * Returns the task to run when the call ends.
   *
   * @throws ApiException {@code RESOURCE_EXHAUSTED}, which names the limit
   */
  Runnable admitCall(
      NamespaceRecord namespace, WorkflowKey key, WorkflowMethod<?, ?> method, int requestSize) {
    CallPriority priority = CallPriority.forMethod(method);
    NamespaceLimits limits =
        limitsByNamespace.computeIfAbsent(namespace.getId(), id -> new NamespaceLimits());
    ResourceErrors.requireBelowLimit(
        "bytes of requests in progress on this node",
        requestBytes.get(),
        priority.getShare(MAX_REQUEST_BYTES));
    int workflowIndex = Math.floorMod(key.workflowId().hashCode(), WORKFLOW_COUNTER_COUNT);
    if (method.isLongPoll()) {
      ResourceErrors.requireBelowLimit(
          "history, update and query waits on this node", longPollCount.get(), MAX_LONG_POLL_COUNT);
    } else {
      checkCapacity(priority, limits, workflowIndex);
    }
    limits.checkRate(namespace, priority, clock.getMonotonicNanos());
    IntConsumer addCalls =
        count -> {
          requestBytes.addAndGet((long) count * requestSize);
          if (method.isLongPoll()) {
            longPollCount.addAndGet(count);
          } else {
            callCount.addAndGet(count);
            limits.getCallCount().addAndGet(count);
            workflowCallCounts.addAndGet(workflowIndex, count);
          }
        };
    addCalls.accept(1);
    return () -> addCalls.accept(-1);
  }

  /** Reports an attempt that the local site has served. */
  void recordLatency(WorkflowMethod<?, ?> method, long latencyNanos) {
    if (CallPriority.forMethod(method) == CallPriority.TASK_RESULT) {
      taskResultDetector.recordLatency(latencyNanos, clock.getMonotonicNanos());
    }
  }

  private void checkCapacity(CallPriority priority, NamespaceLimits limits, int workflowIndex) {
    if (priority == CallPriority.START) {
      checkOverload();
    }
    long freeCount = Math.max(0, priority.getShare(MAX_CALL_COUNT) - callCount.get());
    ResourceErrors.requireBelowLimit(
        "calls of this namespace in progress on this node", limits.getCallCount().get(), freeCount);
    if (priority != CallPriority.TASK_RESULT) {
      ResourceErrors.requireBelowLimit(
          "calls to this workflow ID in progress on this node",
          workflowCallCounts.get(workflowIndex),
          MAX_CALLS_PER_WORKFLOW);
    }
  }

  /** Workers with few polls keep task results fast, and move the site's queue into the backlog. */
  private void checkOverload() {
    String condition;
    if (taskResultDetector.hasStandingQueue(clock.getMonotonicNanos())) {
      condition = "most task results take over %d ms to store";
    } else if (hasOverloadBacklog.getAsBoolean()) {
      condition = "tasks wait over %d ms for saturated nodes";
    } else {
      return;
    }
    throw Errors.createResourceExhausted(
        ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
        "New workflows are refused while "
            + condition.formatted(StandingQueueDetector.SLOW_LATENCY.toMillis()));
  }
}
