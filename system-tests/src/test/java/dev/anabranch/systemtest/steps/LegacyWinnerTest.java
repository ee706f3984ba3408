package dev.anabranch.systemtest.steps;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.systemtest.branches.RebuildCasesTest;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The winner has a step from before format version 3, whose key lacks its task queue. */
class LegacyWinnerTest extends PaymentFixture {
  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "false, true, false",
    "false, false, true",
    "true, false, false",
    "true, true, false",
    "true, false, true"
  })
  void lostResultIsSalvagedOnlyOnItsTaskQueue(
      boolean isOnOtherQueue, boolean isTailFirst, boolean hasEarlierHead) {
    startReplicated(AWAIT_RELEASE);
    central.getClient().failOverGracefully();
    holdReplication(central, east);
    holdReplication(central, west);
    runCharge(central, "x");
    HistoryEvent.Builder event =
        getEvents(central, EVENT_TYPE_ACTIVITY_TASK_SCHEDULED).getFirst().toBuilder();
    event
        .getActivityTaskScheduledEventAttributesBuilder()
        .getTaskQueueBuilder()
        .setName(isOnOtherQueue ? "carrier" : RequestFactory.TASK_QUEUE.getName());
    east.getClient().failOverByForce();
    issueCommand(east, WORKFLOW_ID);

    if (isTailFirst) {
      deliverTail();
    }
    appendLegacyEvent(event);
    if (hasEarlierHead) {
      west.getClient().failOverGracefully();
      // The log's truncation flushes the head.
      west.getClient().startWorkflow("padding", AWAIT_RELEASE);
      for (int index = 0; index < 500; index++) {
        west.getClient().signalWorkflow("padding", "x".repeat(1_000));
      }
      clearLegacyFlag(west.getNodes().getFirst());
    }
    deliverTail();
    west.getClient().failOverGracefully();
    sendSignal(west, "continue");
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(getEvents(west, EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)).hasSize(1);
    assertThat(getStepResults(west)).isEqualTo(isOnOtherQueue ? List.of() : List.of("x@central"));
  }

  /** Release 0.3.0 stores heads without the flag. */
  private void clearLegacyFlag(SimulatedNode node) {
    AtomicBoolean hasStopped = new AtomicBoolean();
    node.stopGracefully(() -> hasStopped.set(true));
    scenario.waitUntil("the stop", hasStopped::get);
    AtomicInteger headCount = new AtomicInteger();
    node.getMachine()
        .getDisk()
        .replaceValues(
            key -> PartitionRows.isInTable(key, PartitionTable.WORKFLOW_HEAD),
            value -> {
              headCount.incrementAndGet();
              return PartitionRows.parseRow(WorkflowHead.parser(), ByteString.copyFrom(value))
                  .toBuilder()
                  .clearLegacySteps()
                  .build()
                  .toByteArray();
            });
    assertThat(headCount).hasValue(2);
    node.start();
  }

  private void deliverTail() {
    scenario.healFaults();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void appendLegacyEvent(HistoryEvent.Builder event) {
    Transition parent = scenario.getLedger().getTree(WORKFLOW_ID).getWinningTip().getTransition();
    event.setEventId(describeRun(east, "").getHistoryLength() + 1);
    long sequence = parent.getId().getOriginSequence() + 1;
    RebuildCasesTest.appendToEastLog(
        scenario,
        List.of(
            RebuildCasesTest.createChild(
                parent, sequence, TransitionRecord.newBuilder().setEvent(event))));
  }
}
