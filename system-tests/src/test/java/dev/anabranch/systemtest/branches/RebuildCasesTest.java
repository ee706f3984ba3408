package dev.anabranch.systemtest.branches;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.QuarantinedWorkflow;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.ShipRequest;
import dev.anabranch.protocol.replication.ShipResponse;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.VersionClaimed;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where a rebuild starts, and transitions that no rebuild can apply. */
public class RebuildCasesTest extends ThreeSiteFixture {
  private static final int LONG_BRANCH_LENGTH = 700;
  private static final String REBUILT_TRANSITIONS = "anabranch.reconciliation.transitions.rebuilt";
  private static final PeerMethod<ShipRequest, ShipResponse> SHIP =
      new PeerMethod<>(
          "replication.ship",
          TrafficClass.REPLICATION,
          ShipRequest.parser(),
          ShipResponse.parser());

  @Test
  void rebuildStartsAtACheckpointBeforeTheFork() {
    startReplicated(AWAIT_RELEASE);
    IntStream.range(0, LONG_BRANCH_LENGTH).forEach(_ -> sendSignal(east, "shared"));
    scenario.awaitReplication();
    east.holdReplication();
    sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    finishScenario();

    assertThat(east.getCounterTotal(REBUILT_TRANSITIONS)).isBetween(1L, LONG_BRANCH_LENGTH / 2L);
  }

  @Test
  void workflowWithAnUnknownRecordIsQuarantinedAndTheStreamContinues() {
    scenario.getScheduler().getLog().failOnErrors(_ -> true);
    startReplicated(Step.runActivity());
    east.getClient().startWorkflow("unaffected", AWAIT_RELEASE);
    scenario.awaitReplication();

    Transition parent = scenario.getLedger().getTree(WORKFLOW_ID).getWinningTip().getTransition();
    Transition other = scenario.getLedger().getTree("unaffected").getWinningTip().getTransition();
    long sequence = other.getId().getOriginSequence();
    var claim =
        TransitionRecord.newBuilder().setVersionClaimed(VersionClaimed.getDefaultInstance());
    Transition unknown = createChild(parent, sequence + 1, TransitionRecord.newBuilder());
    appendToEastLog(
        scenario,
        List.of(
            unknown,
            createChild(unknown, sequence + 2, claim),
            createChild(other, sequence + 3, claim)));

    central.getClient().failOverGracefully();
    scenario.awaitReplication();

    ApiException error = catchApiException(() -> sendSignal(central, "refused"));
    assertThat(error.getCode()).isEqualTo(Code.FAILED_PRECONDITION);
    assertThat(error).hasMessageContaining("quarantined");
    central.cutPower();
    central.startNodes();
    central.startWorker();
    central.getClient().signalWorkflow("unaffected", "release");
    central.getClient().awaitResult("unaffected");
    assertThat(getStatus(central).getQuarantinedWorkflowsList())
        .extracting(QuarantinedWorkflow::getWorkflowId)
        .containsExactly(WORKFLOW_ID);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_TASK_STARTED)).isEmpty();
  }

  public static Transition createChild(
      Transition parent, long sequence, TransitionRecord.Builder record) {
    return parent.toBuilder()
        .setParentId(parent.getId())
        .setId(parent.getId().toBuilder().setOriginSequence(sequence))
        .clearRecords()
        .addRecords(record)
        .build();
  }

  /** Continues east's log, as a release with a new kind of record would. */
  public static void appendToEastLog(Scenario scenario, List<Transition> transitions) {
    TransitionId lastId = transitions.getLast().getId();
    LogSegment.Builder segment =
        LogSegment.newBuilder()
            .setEnd(
                Watermark.newBuilder()
                    .setFailoverVersion(lastId.getFailoverVersion())
                    .setSequence(lastId.getOriginSequence()));
    transitions.forEach(
        transition ->
            segment.addEntries(LogEntry.newBuilder().setTransition(transition.toByteString())));
    ShipRequest request =
        ShipRequest.newBuilder()
            .setNamespaceId(scenario.getLedger().getTree(WORKFLOW_ID).getKey().namespaceId())
            .setCompressedSegment(ByteString.copyFrom(Zstd.compress(segment.build().toByteArray())))
            .build();
    GroupRouter router =
        scenario.getSite("east").getNodes().getFirst().findNode().getMembership().getRouter();
    scenario
        .getScheduler()
        .awaitResult(
            router.callLeader(
                "east", GroupId.forPartition(0), SHIP, request, Duration.ofSeconds(5)));
  }
}
