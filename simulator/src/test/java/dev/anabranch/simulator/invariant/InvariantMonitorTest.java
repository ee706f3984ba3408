package dev.anabranch.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.VersionClaimed;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.SimulationFailure;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test feeds the monitor an execution that a correct server cannot produce. */
final class InvariantMonitorTest {
  private static final WorkflowKey KEY = new WorkflowKey("namespace", "shipment");
  private static final byte[] FIRST_PARTITION_PREFIX = {0, 3};

  private final Scheduler scheduler = new Scheduler(1);
  private final InvariantMonitor monitor =
      new InvariantMonitor(scheduler, List.of("east", "central", "west"));
  private final RequestFactory requests = new RequestFactory("default");
  private final Transition start = createStart(10, 1, TransitionIds.NONE);

  @Test
  void acceptsChainThatEachSiteStoresInOrder() {
    Transition claim = createClaim(11, 1, start.getId());
    storeTransitions("east", start);
    storeTransitions("central", start, claim);
    storeTransitions("east", claim);
    scheduler.runFor(Duration.ZERO);
    assertThat(monitor.getLedger().getTree("shipment").getWinningTip().getId())
        .isEqualTo(claim.getId());
  }

  @ParameterizedTest
  @CsvSource({"false,2", "true,3"})
  void switchStartsAtTheTipThatRevertedDisksHold(boolean isStoredAgain, long expectedSequence) {
    Transition copied = createClaim(10, 2, start.getId());
    Transition reverted = createClaim(10, 3, copied.getId());
    storeTransitions("east", start, copied, reverted);
    storeTransitions("west", start, createClaim(12, 1, start.getId()));
    storeTransitions("central", start, copied);
    scheduler.runFor(Duration.ofMillis(1));
    Runnable restoration = monitor.observeCopyOfAllDisks("central");
    storeTransitions("central", reverted);
    restoration.run();

    if (isStoredAgain) {
      storeTransitions("central", reverted);
    }
    storeTransitions("central", createClaim(12, 1, start.getId()));
    storeTransitions("central", reverted);

    assertThat(monitor.getLedger().getTree("shipment").getBranchSwitches("central"))
        .extracting(branchSwitch -> branchSwitch.oldTip().getId())
        .containsExactly(TransitionIds.createId(10, expectedSequence));
  }

  @Test
  void rejectsSecondLeaderOfTermThatRestoredDisksStillHold() {
    observeLeader(1, "east-1");
    Runnable restoration = monitor.observeCopyOfAllDisks("east");
    observeLeader(2, "east-1");
    restoration.run();

    observeLeader(2, "east-2");
    scheduler.runFor(Duration.ZERO);
    observeLeader(1, "east-2");

    assertViolation("ElectionSafetyInvariant");
  }

  private void observeLeader(long term, String name) {
    var leader = new NodeId("east", name);
    monitor.observeStatus(
        leader,
        new ReplicaStatus(
            GroupId.forPartition(0),
            term,
            leader,
            List.of(leader),
            List.of(),
            List.of(),
            false,
            0,
            false,
            null));
  }

  @Test
  void rejectsChildBeforeParent() {
    Transition claim = createClaim(10, 2, start.getId());
    storeTransitions("east", start, claim);
    storeTransitions("central", claim);
    assertViolation("central stores transition 10:2 of shipment before its parent");
  }

  @Test
  void rejectsReusedTransitionId() {
    storeTransitions("east", start);
    storeTransitions("east", start.toBuilder().setTimestampMillis(1).build());
    assertViolation("east stores other content for transition 10:1");
  }

  @Test
  void rejectsWriteUnderVersionOfAnotherSite() {
    storeTransitions("central", start);
    assertViolation("SingleActiveSiteInvariant: central wrote transition 10:1");
  }

  @Test
  void rejectsSecondOpenRun() {
    storeTransitions("east", start, createStart(10, 2, start.getId()));
    assertViolation("SingleOpenRunInvariant: transition 10:2 of shipment starts a run");
  }

  @Test
  void rejectsWriteThatIgnoresWinningTip() {
    Transition claim = createClaim(10, 2, start.getId());
    storeTransitions("east", start, claim);
    storeTransitions("central", start, claim);
    storeTransitions("central", createClaim(11, 1, start.getId()));
    assertViolation("transition 11:1 of shipment does not extend transition 10:2");
  }

  @Test
  void rejectsAcknowledgedSignalThatIsNotCommitted() {
    storeTransitions("east", start);
    observeCall(
        requests.createSignal("shipment", "arrived"),
        SignalWorkflowExecutionResponse.getDefaultInstance());
    assertViolation("SignalDeliveryInvariant: east accepted the signal request-default-1");
  }

  @Test
  void rejectsHistoryOfNoBranch() {
    storeTransitions("east", start);
    HistoryEvent otherEvent = start.getRecords(1).getEvent().toBuilder().setVersion(11).build();
    observeCall(
        requests.createHistoryRequest(RequestFactory.createExecution("shipment", "")),
        GetWorkflowExecutionHistoryResponse.newBuilder()
            .setHistory(History.newBuilder().addEvents(otherEvent))
            .build());
    assertViolation("StableHistoryInvariant: east returned events 1 to 1 of shipment");
  }

  @Test
  void rejectsTerminationThatOneSiteStoresAtItsAcknowledgement() {
    acknowledgeTermination();

    assertFinalViolation("when no second site stored transition 10:2");
  }

  @Test
  void rejectsAcknowledgedTerminationThatLoses() {
    acknowledgeTermination();
    storeTransitions("central", start, createClaim(11, 1, start.getId()));

    assertFinalViolation("when the winning branch lacked that result");
  }

  @Test
  void rejectsStartThatWinsAfterItsRefusal() {
    monitor.expectConfirmedControlOperations();
    observeRefusal(storeRequestedStart(), Code.ALREADY_EXISTS);

    assertFinalViolation("FinalRefusalInvariant: transition 10:1 of shipment applies the refused");
  }

  @Test
  void rejectsNotFoundWhileAcknowledgedStartIsStranded() {
    monitor.expectConfirmedControlOperations();
    observeCall(
        storeRequestedStart(),
        StartWorkflowExecutionResponse.newBuilder().setRunId("run-1").build());
    observeRefusal(requests.createSignal("shipment", "arrived"), Code.NOT_FOUND);

    assertViolation("StrandedStartInvariant: the acknowledged START request-default-1");
  }

  private StartWorkflowExecutionRequest storeRequestedStart() {
    StartWorkflowExecutionRequest request =
        requests.createStart("shipment", Payloads.getDefaultInstance());
    Transition.Builder transition = start.toBuilder();
    transition.getRecordsBuilder(0).getRunStartedBuilder().setRequestId(request.getRequestId());
    storeTransitions("east", transition.build());
    return request;
  }

  private void acknowledgeTermination() {
    monitor.expectConfirmedControlOperations();
    Transition.Builder termination = startTransition(10, 2, start.getId()).setRunId("run-1");
    termination
        .addRecordsBuilder()
        .getEventBuilder()
        .setEventId(2)
        .setEventType(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED)
        .getWorkflowExecutionTerminatedEventAttributesBuilder()
        .setReason("request-default-1");
    storeTransitions("east", start, termination.build());
    observeCall(
        requests.createTerminate("shipment"),
        TerminateWorkflowExecutionResponse.getDefaultInstance());
  }

  private void observeRefusal(Message request, Code code) {
    scheduler.runFor(Duration.ofMillis(1));
    long nowNanos = scheduler.getNowNanos();
    monitor.observeCall(
        new CallRecord(
            "west", request, null, new ApiException(code, "refused"), nowNanos, nowNanos));
  }

  private void assertFinalViolation(String message) {
    FinalState state = new FinalState(List.copyOf(monitor.getLedger().getTrees()), List.of());
    assertThatThrownBy(() -> monitor.checkFinalState(state))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining(message);
  }

  private void storeTransitions(String site, Transition... transitions) {
    for (Transition transition : transitions) {
      byte[] key =
          Bytes.concat(
              FIRST_PARTITION_PREFIX, WorkflowRows.getTransitionKey(KEY, transition.getId()));
      scheduler.runFor(Duration.ofMillis(1));
      monitor.observePuts(site, List.of(Map.entry(key, transition.toByteArray())));
    }
  }

  private void observeCall(Message request, Message response) {
    long nowNanos = scheduler.getNowNanos();
    monitor.observeCall(new CallRecord("east", request, response, null, nowNanos, nowNanos));
  }

  private void assertViolation(String message) {
    assertThatThrownBy(() -> scheduler.runFor(Duration.ZERO))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining(message);
  }

  private static Transition createStart(long version, long sequence, TransitionId parentId) {
    Transition.Builder transition = startTransition(version, sequence, parentId);
    transition.addRecordsBuilder().getRunStartedBuilder().setRunId("run-" + sequence);
    transition
        .addRecordsBuilder()
        .getEventBuilder()
        .setEventId(1)
        .setEventType(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED)
        .setWorkflowExecutionStartedEventAttributes(
            WorkflowExecutionStartedEventAttributes.getDefaultInstance());
    return transition.build();
  }

  private static Transition createClaim(long version, long sequence, TransitionId parentId) {
    return startTransition(version, sequence, parentId)
        .setRunId("run-1")
        .addRecords(
            TransitionRecord.newBuilder().setVersionClaimed(VersionClaimed.getDefaultInstance()))
        .build();
  }

  private static Transition.Builder startTransition(
      long version, long sequence, TransitionId parentId) {
    return Transition.newBuilder()
        .setWorkflowId(KEY.workflowId())
        .setId(TransitionIds.createId(version, sequence))
        .setParentId(parentId);
  }
}
