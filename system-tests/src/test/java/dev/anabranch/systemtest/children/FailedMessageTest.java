package dev.anabranch.systemtest.children;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A message that has failed at its target fails there again, whatever has changed since. */
class FailedMessageTest extends PaymentFixture {
  private static final int PARTITION_COUNT = 3;

  private final PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);

  enum Kind {
    SIGNAL(EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED),
    CANCELLATION(EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_FAILED),
    CHILD_START(EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED);

    final EventType failureType;

    Kind(EventType failureType) {
      this.failureType = failureType;
    }
  }

  FailedMessageTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(PARTITION_COUNT));
  }

  @ParameterizedTest
  @EnumSource
  void repeatedDeliveryGetsTheFailureOfTheFirst(Kind kind) {
    if (kind == Kind.CHILD_START) {
      startReplicated(AWAIT_RELEASE);
    }
    scenario.runFor(Duration.ofSeconds(10));
    String senderId = selectSenderOfAnotherLeader();
    east.getClient().startWorkflow(senderId, AWAIT_RELEASE);
    runAfterCommit(
        () -> hasEvent(senderId, kind.failureType), () -> leaders.holdReplicationOf(senderId));
    issueCommand(east, senderId, createCommand(kind));
    east.getClient().awaitEvents(senderId, kind.failureType, 1);
    if (kind == Kind.CHILD_START) {
      east.getClient().terminateWorkflow(WORKFLOW_ID);
    } else {
      east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    }
    scenario.runFor(Duration.ofSeconds(1));
    List<HistoryEvent> expectedHistory = east.getClient().getHistory(WORKFLOW_ID, "");
    assertThat(central.getClient().getHistory(senderId, ""))
        .noneMatch(event -> event.getEventType() == kind.failureType);

    east.isolate();
    central.getClient().failOverByForce();

    central.getClient().awaitEvents(senderId, kind.failureType, 1);
    assertThat(central.getClient().getHistory(WORKFLOW_ID, "")).isEqualTo(expectedHistory);
  }

  @Test
  void commandThatIsIssuedAgainAfterItsLossIsDecidedAnew() {
    scenario.runFor(Duration.ofSeconds(10));
    String senderId = selectSenderOfAnotherLeader();
    east.getClient().startWorkflow(senderId, AWAIT_RELEASE);
    scenario.awaitReplication();
    leaders.holdReplicationToWest(senderId);
    issueCommand(east, senderId, createCommand(Kind.SIGNAL));
    east.getClient().awaitEvents(senderId, Kind.SIGNAL.failureType, 1);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(1));
    DeclaredLoss.declareOtherSitesLost(scenario, "west");
    assertThat(describeRun(west, "").hasCloseTime()).isFalse();
    assertThat(west.getClient().getHistory(senderId, ""))
        .noneMatch(HistoryEvent::hasSignalExternalWorkflowExecutionInitiatedEventAttributes);

    issueCommand(west, senderId, createCommand(Kind.SIGNAL));
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(getSignals(west)).hasSize(1);
  }

  private String selectSenderOfAnotherLeader() {
    return IntStream.range(0, 100)
        .mapToObj(index -> "sender-" + index)
        .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader(WORKFLOW_ID)))
        .findFirst()
        .orElseThrow();
  }

  private boolean hasEvent(String workflowId, EventType type) {
    WorkflowTree tree = scenario.getLedger().findTree(workflowId);
    return tree != null
        && tree.getWinningTip().getEvents().stream()
            .anyMatch(event -> event.getEvent().getEventType() == type);
  }

  private static Command createCommand(Kind kind) {
    return switch (kind) {
      case SIGNAL -> ManualTasks.createSignal(WORKFLOW_ID, "paid");
      case CANCELLATION -> ManualTasks.createCancellation(WORKFLOW_ID);
      case CHILD_START -> createChildStart(WORKFLOW_ID, "input").build();
    };
  }
}
