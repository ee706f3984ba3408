package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.enums.v1.ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.server.partition.context.PackingOptions;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.ResetReapplyExcludeType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator resets a run that a retry or a cron run has followed. */
class ResetBeforeRetryTest extends ThreeSiteFixture {
  private static final Duration RETRY_WAIT = Duration.ofSeconds(5);

  private final UpdateWorkflowExecutionRequest update =
      scenario.getRequests().createUpdate(WORKFLOW_ID, "hold");

  /** The default would pack a chain of retries only after its last run. */
  ResetBeforeRetryTest() {
    super(
        OPTIONS.withPartition(
            PartitionOptions.DEFAULTS.withPacking(new PackingOptions(32 << 10, 16))));
  }

  @Test
  void updateOfARetryAfterContinueAsNewRunsAgain() {
    var script = scenario.getScripts().registerScript(List.of(AWAIT_RELEASE, new Step.Fail()));
    String firstRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(pollWorkflowTask(east).getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
        .getContinueAsNewWorkflowExecutionCommandAttributesBuilder()
        .setInput(script)
        .getRetryPolicyBuilder()
        .setMaximumAttempts(2);
    east.getClient()
        .call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    east.startWorker();
    closeRun();
    sendUpdate();

    resetRun(firstRunId, RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL);
    scenario.runFor(RETRY_WAIT);
    sendUpdate();

    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).hasSize(1);
  }

  @Test
  void updateOfAnEarlierAttemptDoesNotRunAgain() {
    startRun(createRetriedStart(1, AWAIT_RELEASE, new Step.Fail()));
    sendUpdate();
    closeRun();
    String secondRunId = closeRun();

    resetRun(secondRunId, RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL);
    sendUpdate();

    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
  }

  @Test
  void signalThatWaitsForARetryReachesTheResetRun() {
    String firstRunId = startRun(createRetriedStart(3600, AWAIT_RELEASE, new Step.Fail()));
    String release = sendSignal(east, "release");
    scenario.runFor(RETRY_WAIT);
    assertThat(getCurrentRunId(east)).isNotEqualTo(firstRunId);
    String quote = sendSignal(east, "quote");

    String resetRunId = resetRun(firstRunId);

    assertThat(listSignals(resetRunId)).containsExactly(release, quote);
  }

  @Test
  void signalsThatLaterCronRunsHaveHandledAreNotRepeated() {
    String firstRunId = startRun(createStart(AWAIT_RELEASE).setCronSchedule("@every 1s"));
    String release = sendSignal(east, "release");
    scenario.runFor(RETRY_WAIT);
    closeRun();
    sendSignal(east, "payment");
    scenario.runFor(RETRY_WAIT);

    String resetRunId = resetRun(firstRunId);

    assertThat(listSignals(resetRunId)).containsExactly(release);
  }

  @Test
  void signalThatWaitsForACronRunReachesEachResetRunOnce() {
    String firstRunId = startRun(createStart(AWAIT_RELEASE).setCronSchedule("@every 20s"));
    String release = sendSignal(east, "release");
    scenario.runFor(RETRY_WAIT);
    String quote = sendSignal(east, "quote");

    for (int index = 0; index < 3; index++) {
      assertThat(listSignals(resetRun(firstRunId))).containsExactly(release, quote);
      scenario.runFor(Duration.ofSeconds(index));
    }
  }

  @Test
  void signalThatWaitsForTheRetryOfAResetRunReachesTheNextResetRun() {
    String firstRunId = startRun(createRetriedStart(3600, AWAIT_RELEASE, new Step.Fail()));
    String release = sendSignal(east, "release");
    scenario.runFor(RETRY_WAIT);
    resetRun(firstRunId);
    scenario.runFor(RETRY_WAIT);
    String quote = sendSignal(east, "quote");

    assertThat(listSignals(resetRun(firstRunId))).containsExactly(release, quote);
  }

  @Test
  void signalsBetweenResetsWithoutAWorkerAreEachReappliedOnce() {
    String firstRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    List<String> signals = new ArrayList<>(List.of(sendSignal(east, "quote")));

    for (int index = 0; index < 4; index++) {
      if (index % 2 == 0) {
        // The signal is buffered behind this task.
        pollWorkflowTask(east);
      }
      signals.add(sendSignal(east, "quote"));

      assertThat(listSignals(resetRun(firstRunId))).isEqualTo(signals);
    }
  }

  @Test
  void resetsOfTwoAttemptsPassOnOnlyTheUnhandledSignal() {
    SimulatedWorker worker = east.startWorker();
    east.getClient()
        .call(
            WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
            createRetriedStart(1, AWAIT_RELEASE, new Step.Fail()).build());
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    String firstRunId = closeRun();
    String secondRunId = closeRun();
    worker.kill();
    String quote = sendSignal(east, "quote");

    resetRun(secondRunId);

    assertThat(listSignals(resetRun(firstRunId)))
        .containsExactly(listSignals(firstRunId).getFirst(), quote);
  }

  @Test
  void unhandledSignalOutlastsResetsOfTwoRuns() {
    String firstRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    String payment = sendSignal(east, "payment");
    pollWorkflowTask(east);
    String resetRunId = resetRun(firstRunId);
    String quote = sendSignal(east, "quote");
    resetRun(resetRunId);

    assertThat(listSignals(resetRun(firstRunId))).containsExactly(payment, quote);
  }

  /** The signals are equal, so only their count shows a loss or a duplicate. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void resetsOfRandomRunsKeepEachUnhandledSignalOnce(long seed) {
    Random random = new Random(seed);
    List<String> runIds =
        new ArrayList<>(List.of(east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE)));
    int signalCount = sendEqualSignals(2);

    for (int index = 0; index < 10; index++) {
      runIds.add(resetRun(runIds.get(random.nextInt(runIds.size()))));

      assertThat(listSignals(runIds.getLast())).hasSize(signalCount);
      signalCount += sendEqualSignals(random.nextInt(3));
      if (random.nextBoolean()) {
        pollWorkflowTask(east);
        signalCount += sendEqualSignals(random.nextInt(2));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void resetRunHasTheSignalsOfItsBaseAndThenTheOtherUnhandledOnes(long seed) {
    Random random = new Random(seed);
    List<String> runIds =
        new ArrayList<>(List.of(east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE)));
    completeTask();
    List<String> unhandled = new ArrayList<>();

    for (int index = 0; index < 20; index++) {
      if (random.nextInt(3) > 0) {
        unhandled.add(sendSignal(east, "quote"));
      }
      String baseRunId = runIds.get(Math.max(0, runIds.size() - 1 - random.nextInt(5)));
      Set<String> expected = new LinkedHashSet<>(listSignals(baseRunId));
      expected.addAll(unhandled);

      runIds.add(resetRun(baseRunId));

      assertThat(listSignals(runIds.getLast())).containsExactlyElementsOf(expected);
      if (random.nextInt(3) == 0) {
        completeTask();
        unhandled.clear();
      }
    }
  }

  private void completeTask() {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
            RespondWorkflowTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(pollWorkflowTask(east).getTaskToken())
                .build());
  }

  @Test
  void unhandledSignalThatEqualsAHandledOneOutlastsResetsOfTwoAttempts() {
    SimulatedWorker worker = east.startWorker();
    east.getClient()
        .call(
            WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
            createRetriedStart(1, AWAIT_RELEASE, new Step.Fail()).build());
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    sendEqualSignals(2);
    String firstRunId = closeRun();
    sendEqualSignals(4);
    String secondRunId = closeRun();
    worker.kill();
    resetRun(secondRunId);
    sendEqualSignals(1);

    assertThat(listSignals(resetRun(secondRunId))).filteredOn(String::isEmpty).hasSize(5);
    assertThat(listSignals(resetRun(firstRunId))).filteredOn(String::isEmpty).hasSize(3);
    assertThat(listSignals(resetRun(secondRunId))).filteredOn(String::isEmpty).hasSize(5);
  }

  @Test
  void signalThatAResetHasExcludedIsNotPassedOn() {
    String firstRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    String payment = sendSignal(east, "payment");
    pollWorkflowTask(east);
    String resetRunId = resetRun(firstRunId);
    sendSignal(east, "quote");
    resetRun(resetRunId, RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL);
    String refund = sendSignal(east, "refund");

    assertThat(listSignals(resetRun(firstRunId))).containsExactly(payment, refund);
  }

  private int sendEqualSignals(int count) {
    for (int index = 0; index < count; index++) {
      east.getClient()
          .call(
              WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
              scenario.getRequests().createSignal(WORKFLOW_ID, "tick").toBuilder()
                  .clearInput()
                  .build());
    }
    return count;
  }

  @Test
  void updateBehindADeletedRetryRunsAgain() {
    String firstRunId = startRun(createRetriedStart(1, AWAIT_RELEASE, new Step.Fail()));
    closeRun();
    deleteRun(east, closeRun());
    sendUpdate();

    resetRun(firstRunId, RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL);
    sendUpdate();

    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).hasSize(1);
  }

  @Test
  void resetReadsABoundedNumberOfRetriesAndStillGetsTheWaitingSignal() {
    var start = createStart(new Step.Fail());
    start
        .getRetryPolicyBuilder()
        .setInitialInterval(Durations.fromMillis(1))
        .setBackoffCoefficient(1);
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());

    // Both chains have closed history blocks, each of which takes a scan to find.
    int shortChainScanCount = countScansOfAReset(/* totalRunCount= */ 1_000);
    int longChainScanCount = countScansOfAReset(/* totalRunCount= */ 4_000);

    assertThat(longChainScanCount).isLessThan(2 * shortChainScanCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 210})
  void signalThatWaitedForALateRetryReachesEachResetRunOnce(int runCount) {
    var start = createRetriedStart(2, new Step.Fail());
    east.startWorker();
    String firstRunId =
        east.getClient()
            .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build())
            .getRunId();
    scenario.runFor(Duration.ofSeconds(2).multipliedBy(runCount));
    String lastRunId = getCurrentRunId(east);
    east.getClient()
        .pollUntil("a waiting retry", () -> getCurrentRunId(east), id -> !id.equals(lastRunId));
    String quote = sendSignal(east, "quote");

    for (int index = 0; index < 3; index++) {
      assertThat(listSignals(resetRun(firstRunId))).containsExactly(quote);
      scenario.runFor(Duration.ofSeconds(1));
    }
  }

  /**
   * Retries the current run until the workflow ID has {@code totalRunCount} runs, and resets it.
   */
  private int countScansOfAReset(int totalRunCount) {
    String baseRunId = getCurrentRunId(east);
    SimulatedWorker worker = east.startWorker();
    scenario.waitUntil(
        "the retries",
        () ->
            requireNonNull(scenario.getLedger().findTree(WORKFLOW_ID))
                    .getWinningTip()
                    .getRuns()
                    .size()
                >= totalRunCount);
    worker.kill();
    scenario.runFor(RETRY_WAIT);
    String quote = sendSignal(east, "quote");
    scenario.awaitReplication();
    AtomicInteger scanCount = new AtomicInteger();
    east.getNodes()
        .getFirst()
        .getMachine()
        .getDisk()
        .setScanListener(_ -> scanCount.incrementAndGet());

    String resetRunId = resetRun(baseRunId);

    int resetScanCount = scanCount.get();
    assertThat(listSignals(resetRunId)).endsWith(quote);
    return resetScanCount;
  }

  private StartWorkflowExecutionRequest.Builder createStart(Step... steps) {
    return scenario
        .getRequests()
        .createStart(WORKFLOW_ID, scenario.getScripts().registerScript(List.of(steps)))
        .toBuilder();
  }

  private StartWorkflowExecutionRequest.Builder createRetriedStart(
      int retryDelaySeconds, Step... steps) {
    var start = createStart(steps);
    start
        .getRetryPolicyBuilder()
        .setInitialInterval(Durations.fromSeconds(retryDelaySeconds))
        .setBackoffCoefficient(1);
    return start;
  }

  private String startRun(StartWorkflowExecutionRequest.Builder start) {
    east.startWorker();
    String runId =
        east.getClient()
            .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build())
            .getRunId();
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    return runId;
  }

  /** Lets the current run close, waits for its successor, and returns the closed run's ID. */
  private String closeRun() {
    String runId = getCurrentRunId(east);
    sendSignal(east, "release");
    scenario.runFor(RETRY_WAIT);
    assertThat(getCurrentRunId(east)).isNotEqualTo(runId);
    return runId;
  }

  private void sendUpdate() {
    east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);
  }

  private String resetRun(String runId, ResetReapplyExcludeType... excludedTypes) {
    return east.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4)
                .toBuilder()
                .addAllResetReapplyExcludeTypes(List.of(excludedTypes))
                .build())
        .getRunId();
  }

  private List<String> listSignals(String runId) {
    return east.getClient().getHistory(WORKFLOW_ID, runId).stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(
            event ->
                TextPayloads.decodeText(
                    event.getWorkflowExecutionSignaledEventAttributes().getInput()))
        .toList();
  }
}
