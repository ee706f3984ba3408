package dev.anabranch.server.api.frontend;

import static dev.anabranch.server.namespace.NamespaceShares.toCapacity;

import com.google.common.collect.Comparators;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.namespace.NamespaceShares;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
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
  static final long MAX_REQUEST_BYTES = 64 << 20;
  static final long MAX_LONG_POLL_BYTES = 32 << 20;

  private static final String BYTES_DESCRIPTION =
      "bytes of requests in progress in this namespace on this node";

  /** The heap of a wait's call, and of its waiter if this node also leads its partition. */
  private static final int BYTES_PER_LONG_POLL = 4 << 10;

  private static final int MAX_WITHHELD_REQUEST_BYTES = 8 << 10;

  /** Workflows share counters by hash, which bounds the memory and needs no removal. */
  private static final int WORKFLOW_COUNTER_COUNT = 16_384;

  private final NodeClock clock;
  private final OverloadDetector overloadDetector;
  private final AtomicInteger callCount = new AtomicInteger();
  private final NamespaceShares longPollCounts;
  private final NamespaceShares longPollBytes =
      new NamespaceShares(BYTES_DESCRIPTION, toCapacity(MAX_LONG_POLL_BYTES));
  private final NamespaceShares requestBytes =
      new NamespaceShares(BYTES_DESCRIPTION, toCapacity(MAX_REQUEST_BYTES));
  private final AtomicIntegerArray workflowCallCounts =
      new AtomicIntegerArray(WORKFLOW_COUNTER_COUNT);
  private final Map<String, NamespaceLimits> limitsByNamespace = new ConcurrentHashMap<>();

  AdmissionController(NodeClock clock, long heapBytes, OverloadDetector overloadDetector) {
    this.longPollCounts =
        new NamespaceShares(
            "history, update and query waits of this namespace on this node",
            toCapacity(Math.min(MAX_LONG_POLL_COUNT, heapBytes / 4 / BYTES_PER_LONG_POLL)));
    this.clock = clock;
    this.overloadDetector = overloadDetector;
  }

  /**
   * Returns the task to run when the call ends.
   *
   * @param isServerCall whether a job makes the call. Its reads have no rate limit, because they
   *     would use the tokens of the writes that follow them.
   * @throws ApiException {@code RESOURCE_EXHAUSTED}, which names the limit
   */
  Runnable admitCall(
      NamespaceRecord namespace,
      WorkflowKey key,
      WorkflowMethod<?, ?> method,
      int requestSize,
      List<QueueKey> expectedQueues,
      boolean isServerCall) {
    CallPriority priority = CallPriority.forMethod(method);
    NamespaceLimits limits =
        limitsByNamespace.computeIfAbsent(namespace.getId(), id -> new NamespaceLimits());
    NamespaceShares.Account heldBytes =
        (method.isLongPoll() ? longPollBytes : requestBytes).getAccount(namespace.getId());
    heldBytes.requireCapacity(
        toCapacity(
            method.isLongPoll() ? MAX_LONG_POLL_BYTES : priority.getShare(MAX_REQUEST_BYTES)));
    if (priority == CallPriority.START) {
      overloadDetector.checkStart(key, expectedQueues);
    }
    if (method.wakesWorkflow()) {
      overloadDetector.checkSignal(namespace.getId());
    }
    int workflowIndex = Math.floorMod(key.workflowId().hashCode(), WORKFLOW_COUNTER_COUNT);
    if (method.isLongPoll()) {
      longPollCounts.getAccount(namespace.getId()).requireCapacity();
    } else {
      checkCapacity(priority, limits, workflowIndex);
    }
    if (!method.isRepeatOnly() && (!isServerCall || !method.kind().isRead())) {
      limits.checkRate(namespace, priority, clock.getMonotonicNanos());
    }
    IntConsumer addCalls =
        count -> {
          heldBytes.addAmount((long) count * requestSize);
          if (method.isLongPoll()) {
            longPollCounts.getAccount(namespace.getId()).addAmount(count);
          } else {
            callCount.addAndGet(count);
            limits.getCallCount().addAndGet(count);
            workflowCallCounts.addAndGet(workflowIndex, count);
          }
        };
    addCalls.accept(1);
    overloadDetector.countAdmittedCall(namespace.getId());
    return () -> addCalls.accept(-1);
  }

  /**
   * Throws {@code RESOURCE_EXHAUSTED} for new work that would not be stored within {@code
   * replyTime}.
   */
  void checkDeadline(WorkflowMethod<?, ?> method, Duration replyTime) {
    if (method.isStart() || method.wakesWorkflow()) {
      overloadDetector.checkDeadline(replyTime);
    }
  }

  /**
   * Fails with {@code refusal}: at once, unless the node is slow. A client without a backoff would
   * then repeat its call faster than if the call were admitted.
   */
  <T> CompletableFuture<T> withholdRefusal(
      ApiException refusal, int requestSize, CallContext context, EventLoop loop) {
    Duration delay =
        Comparators.min(
            overloadDetector.getResultDelay().multipliedBy(2),
            context.getReplyTime().multipliedBy(3).dividedBy(4));
    if (delay.isZero() || requestSize > MAX_WITHHELD_REQUEST_BYTES) {
      throw refusal;
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.schedule(delay, () -> result.completeExceptionally(refusal));
    return result;
  }

  /** Reports an attempt that the local site has served. */
  void recordLatency(WorkflowMethod<?, ?> method, long latencyNanos) {
    if (CallPriority.forMethod(method) == CallPriority.TASK_RESULT) {
      overloadDetector.recordResultLatency(latencyNanos);
    }
  }

  private void checkCapacity(CallPriority priority, NamespaceLimits limits, int workflowIndex) {
    long freeCount = Math.max(0, priority.getShare(MAX_CALL_COUNT) - callCount.get());
    Errors.requireBelowLimit(
        "calls of this namespace in progress on this node", limits.getCallCount().get(), freeCount);
    if (priority != CallPriority.TASK_RESULT) {
      Errors.requireBelowLimit(
          "calls to this workflow ID in progress on this node",
          workflowCallCounts.get(workflowIndex),
          MAX_CALLS_PER_WORKFLOW);
    }
  }
}
