package dev.anabranch.server.leader.workflow;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The part of the admission of one call that needs the leader. Confined to the partition's loop.
 */
final class IntakeCheck {
  private final WorkflowLeader leader;
  private final WorkflowMethod<?, ?> method;
  private final WorkflowCall call;
  private final NodeClock clock;
  private final long arrivalNanos;
  private boolean hasDecided;
  private boolean hadOpenRun;

  IntakeCheck(
      WorkflowLeader leader, WorkflowMethod<?, ?> method, WorkflowCall call, NodeClock clock) {
    this.leader = leader;
    this.method = method;
    this.call = call;
    this.clock = clock;
    this.arrivalNanos = clock.getMonotonicNanos();
  }

  /** Drops a client's write whose caller has stopped waiting before its first decision. */
  void checkBeforeHandler(Decision decision) {
    if (method.kind() != CallKind.CLIENT_WRITE) {
      return;
    }
    long waitMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - arrivalNanos);
    if (!hasDecided && call.getTimeoutMillis() > 0 && waitMillis > call.getTimeoutMillis()) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The call waited %d ms for its partition, and its timeout is %d ms."
              .formatted(waitMillis, call.getTimeoutMillis()));
    }
    hasDecided = true;
    hadOpenRun = decision.hasOpenRun();
  }

  /** A retry that stores nothing is never refused. An update has waited for a current standby. */
  void checkAfterHandler(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    if (method.kind() != CallKind.CLIENT_WRITE || !decision.hasRecords()) {
      return;
    }
    boolean wakesWorkflow = method.wakesWorkflow();
    if (wakesWorkflow || method.isStart()) {
      checkDiskSpace();
    }
    if ((wakesWorkflow || method.isStart()) && !method.awaitsUpdate()) {
      leader
          .taskStarter()
          .getLagLimiter()
          .checkNewWork(call.getNamespaceId(), !hadOpenRun && method.isStart());
    }
    if (wakesWorkflow) {
      leader.historyReads().checkNewWork(update);
    }
    String queueName = decision.getRun().getStart().getTaskQueue().getName();
    if (wakesWorkflow || method.isStart()) {
      QueueKey queue = QueueKey.forWorkflowTasks(call.getNamespaceId(), queueName);
      Futures.runOnSuccess(
          update.getCommit(),
          () -> leader.matcher().getBacklogPacer().recordWrite(queue, arrivalNanos));
    }
    if (wakesWorkflow) {
      leader.matcher().getBacklogWaits().recordSignal(call.getNamespaceId(), queueName);
    }
  }

  /** The node that has received the call can belong to another site. */
  private void checkDiskSpace() {
    List<String> nodeNames = leader.topology().getFullDiskNodes();
    if (!nodeNames.isEmpty()) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_PERSISTENCE_STORAGE_LIMIT,
          "Starts, signals and updates are refused while the disks of the nodes %s are full"
              .formatted(nodeNames));
    }
  }
}
