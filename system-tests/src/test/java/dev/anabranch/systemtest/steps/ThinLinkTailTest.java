package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.Route;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A forked workflow's own tail is short, and that of its partition takes a minute. */
class ThinLinkTailTest extends PartialTailFixture {
  private static final int LARGE_SIGNAL_BYTES = 100_000;

  private final Random random = new Random(1);

  @Test
  void signalDoesNotWaitForTheTailsOfOtherForkedWorkflows() {
    List<String> otherIds = IntStream.range(0, 30).mapToObj(index -> "large-" + index).toList();
    otherIds.forEach(this::startWithoutWorkers);
    startWorkflowsAndHoldReplication();
    otherIds.forEach(this::sendLargeSignal);
    String signalId = sendSignal(east, "stranded");
    IntStream.range(0, 9).forEach(_ -> otherIds.forEach(this::sendLargeSignal));
    east.killNodes();
    central.getClient().failOverByForce();
    otherIds.forEach(workflowId -> central.getClient().signalWorkflow(workflowId, "fork"));
    sendSignal(central, "fork");
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(1));
    scenario.getNetwork().limitBandwidth(Route.matchSite("east"), 500_000);

    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(getSignals(central)).contains(signalId);
  }

  /** The fetches of all these tails would take longer than the log, and would delay it. */
  @Test
  void largeRollbackUsesTheFirstPartsWithoutFetchingTheRest() {
    List<String> otherIds = IntStream.range(0, 600).mapToObj(index -> "small-" + index).toList();
    otherIds.forEach(this::startWithoutWorkers);
    startWorkflowsAndHoldReplication();
    otherIds.forEach(workflowId -> east.getClient().signalWorkflow(workflowId, "first"));
    String firstId = sendSignal(east, "first");
    sendLargeSignals(random, SIGNAL_COUNT);
    String lastId = sendSignal(east, "last");
    east.killNodes();
    central.getClient().failOverByForce();
    otherIds.forEach(workflowId -> central.getClient().signalWorkflow(workflowId, "fork"));
    sendSignal(central, "fork");

    restartEastOnLimitedLink();
    awaitFirstPart();
    scenario.runFor(MAX_STEP_WAIT);

    assertThat(getSignals(central)).contains(firstId).doesNotContain(lastId);
    finishScenario();
    assertThat(getSignals(central)).contains(lastId);
  }

  @Test
  void heldTimerDoesNotReleaseASignalAheadOfItsStep() {
    startWorkflowsAndHoldReplication();
    runCharge(east, "x");
    String signalId = sendSignal(east, "ship");
    sendLargeSignals(random, SIGNAL_COUNT);
    east.killNodes();
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    Command.Builder timer =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_START_TIMER);
    timer
        .getStartTimerCommandAttributesBuilder()
        .setTimerId("reminder")
        .setStartToFireTimeout(Durations.fromSeconds(8));
    completeWorkflowTask(central, timer);
    restartEastOnLimitedLink();
    scenario.runFor(Duration.ofSeconds(9));

    assertThat(getSignals(central)).hasSize(2).doesNotContain(signalId);
    completeWorkflowTask(central, createCharge(1, TextPayloads.encodeText("x")).toBuilder());
    awaitEvents(central, EventType.EVENT_TYPE_TIMER_FIRED, 1);

    assertThat(central.getClient().getHistory(WORKFLOW_ID, ""))
        .map(HistoryEvent::getEventType)
        .containsSubsequence(
            EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED,
            EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED,
            EventType.EVENT_TYPE_TIMER_FIRED);
    finishScenario();
  }

  private void sendLargeSignal(String workflowId) {
    byte[] incompressibleData = new byte[LARGE_SIGNAL_BYTES];
    random.nextBytes(incompressibleData);
    var request = scenario.getRequests().createSignal(workflowId, "large").toBuilder();
    request.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFrom(incompressibleData));
    east.getClient().sendSignal(request.build());
  }
}
