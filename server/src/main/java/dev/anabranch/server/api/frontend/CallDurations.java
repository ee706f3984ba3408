package dev.anabranch.server.api.frontend;

import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.partition.metrics.PhaseMetrics;
import dev.anabranch.server.partition.metrics.SlowStepLog;
import dev.anabranch.server.partition.metrics.SlowStepLog.Stage;
import dev.anabranch.server.partition.store.WorkflowKey;

/** Reports the durations of the calls that this site's leaders have answered. Thread-safe. */
final class CallDurations {
  private final SlowStepLog slowCalls;
  private final PhaseMetrics phases;

  CallDurations(NodeRuntime runtime) {
    slowCalls = new SlowStepLog(runtime.getClock(), Stage.LEADER_CALL);
    phases = new PhaseMetrics(runtime.getMeterRegistry());
  }

  /** {@code attemptNanos} is the part of {@code callNanos} that the last attempt took. */
  void recordReply(
      WorkflowMethod<?, ?> method,
      WorkflowKey key,
      WorkflowReply reply,
      long callNanos,
      long attemptNanos) {
    if (!method.isLongPoll()) {
      slowCalls.recordDuration(key, callNanos);
    }
    if (reply.hasLeaderNanos()) {
      phases.recordFrontendCall(
          method.getBareName(), callNanos, attemptNanos, reply.getLeaderNanos());
    }
  }
}
