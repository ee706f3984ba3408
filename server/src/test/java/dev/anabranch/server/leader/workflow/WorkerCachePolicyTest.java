package dev.anabranch.server.leader.workflow;

import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_FORCED;
import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_GRACEFUL;
import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_ABORTED;
import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.namespace.FailoverPaths;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerCachePolicyTest {
  private static final List<FailoverRecord> FAILOVERS =
      List.of(
          createFailover(FAILOVER_KIND_GRACEFUL, FAILOVER_STATE_ABORTED, 20, 21),
          createFailover(FAILOVER_KIND_FORCED, FAILOVER_STATE_COMPLETED, 20, 21),
          createFailover(FAILOVER_KIND_GRACEFUL, FAILOVER_STATE_COMPLETED, 21, 22),
          createFailover(FAILOVER_KIND_GRACEFUL, FAILOVER_STATE_COMPLETED, 22, 30));

  @Test
  void runOfTheCurrentVersionIsNotSuspect() {
    assertThat(FailoverPaths.isLossless(FAILOVERS, 30, 30)).isTrue();
  }

  @Test
  void gracefulFailoversLeaveARunUnsuspected() {
    assertThat(FailoverPaths.isLossless(FAILOVERS, 21, 30)).isTrue();
  }

  @Test
  void forcedFailoverMakesEarlierRunsSuspect() {
    assertThat(FailoverPaths.isLossless(FAILOVERS, 20, 30)).isFalse();
  }

  @Test
  void runThatPredatesTheRecordedFailoversIsSuspect() {
    assertThat(FailoverPaths.isLossless(FAILOVERS, 10, 30)).isFalse();
  }

  @Test
  void childCanHaveExistedUnderItsRunIdBeforeAnyRecordedFailover() {
    RunState.Builder run = RunState.newBuilder().setRunId("child");
    run.getFirstTransitionIdBuilder().setFailoverVersion(30);
    run.getStartBuilder().setFirstExecutionRunId("child");
    assertThat(WorkerCachePolicy.getEarliestVersion(run.build(), FAILOVERS)).isEqualTo(30);

    run.getOriginBuilder().setParentMessageId("child");

    assertThat(WorkerCachePolicy.getEarliestVersion(run.build(), FAILOVERS)).isEqualTo(20);

    run.getOriginBuilder().setRootVersion(30);

    assertThat(WorkerCachePolicy.getEarliestVersion(run.build(), FAILOVERS)).isEqualTo(30);
  }

  private static FailoverRecord createFailover(
      FailoverKind kind, FailoverState state, long sourceVersion, long targetVersion) {
    return FailoverRecord.newBuilder()
        .setKind(kind)
        .setState(state)
        .setSourceVersion(sourceVersion)
        .setTargetVersion(targetVersion)
        .build();
  }
}
