package dev.anabranch.server.api.frontend;

import com.google.protobuf.Parser;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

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

  /** Workflows share counters by hash, which bounds the memory and needs no removal. */
  private static final int WORKFLOW_COUNTER_COUNT = 16_384;

  /** Identifies the calls that add a step to a workflow. Those that end a workflow are exempt. */
  private static final Set<Parser<?>> WAKING_REQUEST_PARSERS =
      Set.of(
          SignalWorkflowExecutionRequest.parser(),
          UpdateWorkflowExecutionRequest.parser(),
          ExecuteMultiOperationRequest.parser());

  private final NodeClock clock;
  private final OverloadDetector overloadDetector;
  private final Supplier<List<String>> fullDiskNodes;
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicInteger longPollCount = new AtomicInteger();
  private final AtomicLong longPollBytes = new AtomicLong();
  private final AtomicLong requestBytes = new AtomicLong();
  private final AtomicIntegerArray workflowCallCounts =
      new AtomicIntegerArray(WORKFLOW_COUNTER_COUNT);
  private final Map<String, NamespaceLimits> limitsByNamespace = new ConcurrentHashMap<>();

  AdmissionController(
      NodeClock clock, OverloadDetector overloadDetector, Supplier<List<String>> fullDiskNodes) {
    this.fullDiskNodes = fullDiskNodes;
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
    AtomicLong totalBytes = method.isLongPoll() ? longPollBytes : requestBytes;
    Errors.requireBelowLimit(
        "bytes of requests in progress on this node",
        totalBytes.get(),
        method.isLongPoll() ? MAX_LONG_POLL_BYTES : priority.getShare(MAX_REQUEST_BYTES));
    if (priority == CallPriority.START) {
      checkDiskSpace();
      overloadDetector.checkStart(namespace.getId(), expectedQueues);
    }
    if (WAKING_REQUEST_PARSERS.contains(method.requestParser()) && !method.isRepeatOnly()) {
      checkDiskSpace();
      overloadDetector.checkSignal(namespace.getId());
    }
    int workflowIndex = Math.floorMod(key.workflowId().hashCode(), WORKFLOW_COUNTER_COUNT);
    if (method.isLongPoll()) {
      Errors.requireBelowLimit(
          "history, update and query waits on this node", longPollCount.get(), MAX_LONG_POLL_COUNT);
    } else {
      checkCapacity(priority, limits, workflowIndex);
    }
    if (!method.isRepeatOnly() && (!isServerCall || !method.kind().isRead())) {
      limits.checkRate(namespace, priority, clock.getMonotonicNanos());
    }
    IntConsumer addCalls =
        count -> {
          totalBytes.addAndGet((long) count * requestSize);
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
      overloadDetector.recordResultLatency(latencyNanos);
    }
  }

  private void checkDiskSpace() {
    List<String> nodeNames = fullDiskNodes.get();
    if (!nodeNames.isEmpty()) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_PERSISTENCE_STORAGE_LIMIT,
          "Starts, signals and updates are refused while the disks of the nodes %s are full"
              .formatted(nodeNames));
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
