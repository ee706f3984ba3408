package dev.anabranch.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.ledger.TransitionLedger;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** East commits a start under version 10 during the call, after a write under a later version. */
final class SingleActiveSiteInvariantTest {
  private static final String NAMESPACE_ID = "namespace";
  private static final byte[] FIRST_PARTITION_PREFIX = {0, 3};
  private static final byte[] SECOND_PARTITION_PREFIX = {0, 4};

  private final Scheduler scheduler = new Scheduler(1);
  private final TransitionLedger ledger = new TransitionLedger(scheduler);
  private final SingleActiveSiteInvariant invariant =
      new SingleActiveSiteInvariant(
          ledger, new RelayLog(), new ActivationLog(scheduler), List.of("east", "central"));

  @Test
  void acceptsAcknowledgementAfterSiteIsActiveAgain() {
    commitLateStart();
    storeActivation("east", FIRST_PARTITION_PREFIX, 20);
    assertThatCode(this::acknowledgeStart).doesNotThrowAnyException();
  }

  @Test
  void rejectsAcknowledgementWithoutLaterActivation() {
    commitLateStart();
    storeActivation("east", FIRST_PARTITION_PREFIX, 10);
    assertViolation();
  }

  @Test
  void rejectsAcknowledgementAfterActivationOfAnotherSite() {
    commitLateStart();
    storeActivation("east", FIRST_PARTITION_PREFIX, 11);
    assertViolation();
  }

  @Test
  void rejectsAcknowledgementAfterActivationOfAnotherPartition() {
    commitLateStart();
    storeActivation("east", SECOND_PARTITION_PREFIX, 20);
    assertViolation();
  }

  @Test
  void rejectsAcknowledgementAfterSupersededActivation() {
    commitLateStart();
    storeStart("central", "invoice", 21);
    storeActivation("east", FIRST_PARTITION_PREFIX, 20);
    assertViolation();
  }

  @Test
  void rejectsAcknowledgementOfLosingBranch() {
    commitLateStart();
    storeStart("east", "shipment", 11);
    storeActivation("east", FIRST_PARTITION_PREFIX, 20);
    assertViolation();
  }

  @Test
  void acceptsOldVersionBeforePartitionActivatesRenewal() {
    renewSecondPartition();
    storeStart("east", "shipment", 10);
    storeActivation("east", FIRST_PARTITION_PREFIX, 20);
    assertThatCode(this::acknowledgeStart).doesNotThrowAnyException();
  }

  @Test
  void rejectsOldVersionOneLeaseDurationAfterRenewal() {
    renewSecondPartition();
    scheduler.runFor(Duration.ofSeconds(5));
    storeStart("east", "shipment", 10);
    assertViolation();
  }

  @Test
  void acceptsAcknowledgementOfWriteThatTheWinnerHasFromAnotherSite() {
    storeStart("central", FIRST_PARTITION_PREFIX, "shipment", 11, "request-10");
    storeStart("east", "shipment", 10);
    storeStart("east", FIRST_PARTITION_PREFIX, "shipment", 11, "request-10");
    storeActivation("east", FIRST_PARTITION_PREFIX, 20);
    assertThatCode(this::acknowledgeStart).doesNotThrowAnyException();
  }

  @Test
  void rejectsOldVersionAfterPartitionActivatesRenewal() {
    renewSecondPartition();
    storeActivation("east", FIRST_PARTITION_PREFIX, 20);
    storeStart("east", "shipment", 10);
    assertViolation();
  }

  @Test
  void rejectsOldVersionAfterRenewedTransitionInSamePartition() {
    storeStart("east", "invoice", 20);
    storeStart("east", "shipment", 10);
    assertViolation();
  }

  @Test
  void rejectsOldVersionAfterInterveningActivationOfAnotherSite() {
    storeActivation("central", SECOND_PARTITION_PREFIX, 11);
    renewSecondPartition();
    storeStart("east", "shipment", 10);
    assertViolation();
  }

  @Test
  void rejectsOldVersionAfterRenewalAndTransitionOfAnotherSite() {
    renewSecondPartition();
    storeStart("central", SECOND_PARTITION_PREFIX, "payment", 21);
    storeStart("east", "shipment", 10);
    assertViolation();
  }

  private void commitLateStart() {
    storeStart("central", "shipment", 11);
    storeStart("east", "shipment", 10);
  }

  private void renewSecondPartition() {
    storeActivation("east", SECOND_PARTITION_PREFIX, 20);
    storeStart("east", SECOND_PARTITION_PREFIX, "invoice", 20);
  }

  private void storeStart(String site, String workflowId, long version) {
    storeStart(site, FIRST_PARTITION_PREFIX, workflowId, version);
  }

  private void storeStart(String site, byte[] partitionPrefix, String workflowId, long version) {
    storeStart(site, partitionPrefix, workflowId, version, "request-" + version);
  }

  private void storeStart(
      String site, byte[] partitionPrefix, String workflowId, long version, String requestId) {
    Transition.Builder start =
        Transition.newBuilder().setWorkflowId(workflowId).setId(TransitionIds.createId(version, 2));
    start.addRecordsBuilder().getRunStartedBuilder().setRequestId(requestId);
    byte[] key =
        WorkflowRows.getTransitionKey(new WorkflowKey(NAMESPACE_ID, workflowId), start.getId());
    var row = Map.entry(Bytes.concat(partitionPrefix, key), start.build().toByteArray());
    scheduler.runFor(Duration.ofMillis(1));
    ledger.recordBatch(site, List.of(row)).stream()
        .filter(transition -> transition.getOriginSite().equals(site))
        .forEach(invariant::observeTransition);
  }

  private void storeActivation(String site, byte[] partitionPrefix, long version) {
    byte[] key =
        PartitionTable.REPLICATION_DESCRIPTOR
            .startKey()
            .addString(NAMESPACE_ID)
            .addLong(version)
            .build();
    LogDescriptor descriptor =
        LogDescriptor.newBuilder().setActivation(Activation.getDefaultInstance()).build();
    scheduler.runFor(Duration.ofMillis(1));
    invariant.observeRow(site, Bytes.concat(partitionPrefix, key), descriptor.toByteArray());
  }

  private void acknowledgeStart() {
    var request = StartWorkflowExecutionRequest.newBuilder().setRequestId("request-10").build();
    var response = StartWorkflowExecutionResponse.getDefaultInstance();
    invariant.observeCall(
        new CallRecord("east", request, response, null, 0, scheduler.getNowNanos()));
  }

  private void assertViolation() {
    assertThatThrownBy(this::acknowledgeStart)
        .hasMessageContaining("east acknowledged transition 10:2 of shipment after the commit of");
  }
}
