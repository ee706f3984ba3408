package dev.anabranch.systemtest.children;

import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The report is incomplete if a child that its parent never saw start can have been deleted. */
class DeletedOrphanStepsTest extends PaymentFixture {
  private static final Duration RECLAMATION_DELAY = Duration.ofMinutes(5);

  DeletedOrphanStepsTest() {
    super(OPTIONS.withConfigValue("reconciliation.tombstone-retention", "2m"));
  }

  @BeforeEach
  void startParent() {
    startReplicated(AWAIT_RELEASE);
    DeclaredLoss.holdReplicationTo(scenario, "central");
  }

  @Test
  void deletedOrphanIsCountedWithAndWithoutItsTombstone() {
    Command.Builder start = createChildStart("payment-1", "start");
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setParentClosePolicy(PARENT_CLOSE_POLICY_ABANDON);
    issueCommand(east, WORKFLOW_ID, start.build(), createCompletion());
    // A signal to the orphan would become late, and retain its tombstone.
    completeWorkflowTask(east, createCharge(1, TextPayloads.encodeText("x")).toBuilder());
    completeCharge(east, startCharge(east));
    completeWorkflowTask(east, createCompletion().toBuilder());
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    runChargingChild(central, WORKFLOW_ID, "payment-2", "start", "x");
    completeWorkflow(central, WORKFLOW_ID);
    assertThat(readReport(west, "").getStepsList()).hasSize(1);

    deleteRun(central, "payment-1", "");
    scenario.runFor(Duration.ofMinutes(1));
    assertThat(readReport(west, "").getStepsList()).isEmpty();
    assertThat(readReport(west, "").getUnreadWorkflowCount()).isOne();

    scenario.runFor(RECLAMATION_DELAY);
    assertThat(countRows(west, PartitionTable.TOMBSTONE)).isZero();
    assertThat(readReport(west, "").getUnreadWorkflowCount()).isOne();
  }

  @Test
  void orphanWhoseStartFailedIsNotCounted() {
    east.getClient().startWorkflow("payment", AWAIT_RELEASE);
    startChild(east, WORKFLOW_ID, "payment", "start");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    scenario.runFor(RECLAMATION_DELAY);

    assertThat(readReport(west, "").getUnreadWorkflowCount()).isZero();
  }
}
