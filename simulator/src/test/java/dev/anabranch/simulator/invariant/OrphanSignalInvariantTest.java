package dev.anabranch.simulator.invariant;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.VerifyException;
import com.google.common.primitives.Bytes;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.ledger.WorkflowTree;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The winner copies a losing branch's record that takes a signal back from an orphan. */
final class OrphanSignalInvariantTest {
  private static final WorkflowKey KEY = new WorkflowKey("namespace", "shipment");
  private static final byte[] FIRST_PARTITION_PREFIX = {0, 3};
  private static final String ORPHAN_ID = "orphan";
  private static final TransitionRecord DELIVERY = createInput(INPUT_DISPOSITION_DELIVERED, "");
  private static final TransitionRecord LATE = createInput(INPUT_DISPOSITION_LATE, ORPHAN_ID);

  private final InvariantMonitor monitor =
      new InvariantMonitor(new Scheduler(1), List.of("east", "central"));

  @Test
  void acceptsOneCopyOfAValidRecord() {
    assertThatCode(() -> checkFork(List.of(DELIVERY, LATE), List.of(LATE)))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsASecondCopy() {
    assertViolation(List.of(DELIVERY, LATE), List.of(LATE, LATE), "11:1");
  }

  @Test
  void rejectsACopyThatIsNotLate() {
    TransitionRecord record = createInput(INPUT_DISPOSITION_DELIVERED, ORPHAN_ID);

    assertViolation(List.of(DELIVERY, record), List.of(record), "11:1");
  }

  @Test
  void rejectsTheCopyOfARecordWhoseOrphanLacksTheSignal() {
    assertViolation(List.of(LATE), List.of(LATE), "10:2");
  }

  private void assertViolation(
      List<TransitionRecord> lostRecords, List<TransitionRecord> copies, String transitionId) {
    assertThatThrownBy(() -> checkFork(lostRecords, copies))
        .isInstanceOf(VerifyException.class)
        .hasMessageContaining(transitionId + " of shipment takes signal/1 back");
  }

  private void checkFork(List<TransitionRecord> lostRecords, List<TransitionRecord> copies) {
    Transition.Builder root = createTransition(10, 1, TransitionIds.NONE);
    root.addRecordsBuilder().getRunStartedBuilder().setRunId("run").setRequestId(ORPHAN_ID);
    root.addRecordsBuilder()
        .getMessageEnqueuedBuilder()
        .setChildMessageId(ORPHAN_ID)
        .getChildModeCommandBuilder()
        .setIsReplaced(true);
    storeTransition("east", root);
    storeTransition("central", root);
    storeTransition("east", createTransition(10, 2, root.getId()).addAllRecords(lostRecords));
    storeTransition("central", createTransition(11, 1, root.getId()).addAllRecords(copies));
    WorkflowTree tree = monitor.getLedger().getTree(KEY.workflowId());
    var invariant = new OrphanSignalInvariant();
    tree.getTransitions().forEach(invariant::observeTransition);
    invariant.checkTree(tree);
  }

  private void storeTransition(String site, Transition.Builder transition) {
    byte[] key =
        Bytes.concat(
            FIRST_PARTITION_PREFIX, WorkflowRows.getTransitionKey(KEY, transition.getId()));
    monitor.observePuts(site, List.of(Map.entry(key, transition.build().toByteArray())));
  }

  private static Transition.Builder createTransition(
      long version, long sequence, TransitionId parentId) {
    return Transition.newBuilder()
        .setWorkflowId(KEY.workflowId())
        .setId(TransitionIds.createId(version, sequence))
        .setParentId(parentId);
  }

  private static TransitionRecord createInput(InputDisposition disposition, String orphanId) {
    TransitionRecord.Builder record = TransitionRecord.newBuilder();
    record.getUndeliveredEventBuilder().getWorkflowExecutionSignaledEventAttributesBuilder();
    record
        .getInputBuilder()
        .setInputId("signal/1")
        .setDisposition(disposition)
        .setOrphanStartId(orphanId);
    return record.build();
  }
}
