package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.LiveObjects;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import dev.anabranch.systemtest.overload.OversizedHistoryScenarioTest;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Header;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work whose size the age of a workflow controls, and that each new leader would repeat. */
final class StoredWorkScenarioTest extends MemoryFixture {
  private static final String WORKFLOW_ID = "shipment";
  private static final int RUN_COUNT = 300;
  private static final int SIGNAL_COUNT = 12;
  private static final int MEBIBYTE = 1 << 20;

  private final SimulatedSite central = scenario.getSite("central");
  private final VirtualDisk eastDisk = east.getNodes().getFirst().getMachine().getDisk();

  private boolean isCounting;

  StoredWorkScenarioTest() {
    super(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  }

  @Test
  void purgeHoldsFewOfTheRetainedRuns() {
    // The purge of a losing branch reads all run rows.
    WorkflowExecution oldestRun = startRunWithLosingRival();
    List<WorkflowExecution> runs = createRuns();
    List<Long> memoCounts = sampleMemosInRunScans();

    deleteRun(oldestRun);
    scenario.waitUntil("the purge", () -> countRows(PartitionTable.RUN) == RUN_COUNT - 1);

    assertThat(memoCounts).isNotEmpty().allMatch(count -> count < 30);
    assertThat(east.getClient().getHistory(WORKFLOW_ID, runs.getFirst().getRunId())).isNotEmpty();
    assertThat(east.getClient().listRuns()).hasSize(RUN_COUNT);
    scenario.finish();
  }

  @Test
  void deletionsThatHaveSettledShareOnePurge() {
    List<WorkflowExecution> runs = createRuns();
    scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(route -> route.target().site().equals("west")));
    runs.subList(0, 100).forEach(this::deleteRun);
    int[] scannedRowCount = countScannedRunRows();

    scenario.healFaults();
    scenario.waitUntil("the purges", () -> countRows(PartitionTable.PURGE) == 0);

    assertThat(countRows(PartitionTable.RUN)).isEqualTo(RUN_COUNT - 101);
    assertThat(scannedRowCount[0]).isLessThan(10 * RUN_COUNT);
    scenario.finish();
  }

  @Test
  void purgeReadsFewOfTheRetainedRuns() {
    assertPurgeReadsFewRuns();
  }

  private void assertPurgeReadsFewRuns() {
    List<WorkflowExecution> runs = createRuns();
    int[] scannedRowCount = countScannedRunRows();

    deleteRun(runs.getFirst());
    scenario.waitUntil("the purge", () -> countRows(PartitionTable.RUN) == RUN_COUNT - 2);

    assertThat(scannedRowCount[0]).isLessThan(RUN_COUNT / 10);
  }

  @Test
  void purgeAfterThatOfACurrentRunReadsFewOfTheRetainedRuns() {
    purgeCurrentRun();
    assertPurgeReadsFewRuns();
  }

  @Test
  @ExpectedToFail(
      value = "No row names the successor of a run that was current when it was deleted",
      withExceptions = AssertionError.class)
  void purgeAcrossARunThatWasDeletedWhileCurrentReadsFewOfTheRetainedRuns() {
    WorkflowExecution oldestRun = startWorkflow(createStart(WORKFLOW_ID, 1));
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    purgeCurrentRun();
    List<WorkflowExecution> runs = createRuns();
    int[] scannedRowCount = countScannedRunRows();

    deleteRun(oldestRun);
    scenario.waitUntil("the purge", () -> countRows(PartitionTable.PURGE) == 0);

    assertThat(scannedRowCount[0]).isLessThan(RUN_COUNT / 10);
    assertThat(countRows(PartitionTable.RUN)).isEqualTo(RUN_COUNT - 1);
    assertThat(east.getClient().getHistory(WORKFLOW_ID, runs.getFirst().getRunId())).isNotEmpty();
    scenario.finish();
  }

  @Test
  void rebuildHoldsFewOfTheRetainedRuns() {
    createRuns();
    east.holdReplication();
    String lostRunId = startWorkflow(createStart(WORKFLOW_ID, 1)).getRunId();
    central.getClient().failOverByForce();
    String winningRunId =
        central.getClient().startWorkflow(WORKFLOW_ID, new Step.AwaitSignal("release"));
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    List<Long> memoCounts = sampleMemosInRunScans();

    scenario.healFaults();
    scenario.waitUntil(
        "the rebuild", () -> east.getCounterTotal("anabranch.reconciliation.rebuilds") > 0);

    assertThat(memoCounts).isNotEmpty().allMatch(count -> count < 30);
    eastDisk.setScanListener(_ -> {});
    scenario.finish();
    assertThat(east.getClient().listRuns())
        .extracting(info -> info.getExecution().getRunId())
        .hasSize(RUN_COUNT + 1)
        .contains(winningRunId)
        .doesNotContain(lostRunId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchCommitsTheInputsOfALongTailInPages(boolean restartsDuringSwitch) {
    startWorkflow(createStart(WORKFLOW_ID, 1));
    scenario.awaitReplication();
    east.holdReplication();
    Header padding =
        Header.newBuilder()
            .putFields("padding", TextPayloads.encodeText("x".repeat(MEBIBYTE / 2)).getPayloads(0))
            .build();
    List<String> signalNames =
        IntStream.range(0, SIGNAL_COUNT).mapToObj(index -> "stranded-" + index).toList();
    signalNames.forEach(
        name ->
            east.getClient()
                .sendSignal(
                    requests.createSignal(WORKFLOW_ID, name).toBuilder()
                        .setHeader(padding)
                        .build()));
    east.isolate();
    central.getClient().failOverByForce();
    central.getClient().signalWorkflow(WORKFLOW_ID, "winning");

    scenario.healFaults();
    scenario
        .getScheduler()
        .runUntil("the first pending input", () -> countRows(PartitionTable.PENDING_INPUT) > 0);

    assertThat(countRows(PartitionTable.PENDING_INPUT)).isLessThan(SIGNAL_COUNT / 2);
    if (restartsDuringSwitch) {
      east.killNodes();
      east.startNodes();
    }
    central
        .getClient()
        .awaitEvents(
            WORKFLOW_ID, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, SIGNAL_COUNT + 1);
    scenario.awaitReplication();
    scenario.waitUntil(
        "the deletion of the pending inputs", () -> countRows(PartitionTable.PENDING_INPUT) == 0);
    assertThat(
            east.getClient().listRollbacks().stream()
                .flatMap(record -> record.getInputsList().stream())
                .map(RolledBackInput::getSignalName))
        .containsExactlyElementsOf(signalNames);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 27})
  void switchKeepsAllResultsOfATail(int stepCount) {
    ManualTasks.startWorkflow(scenario, WORKFLOW_ID, OversizedHistoryScenarioTest.QUEUE_NAME);
    ManualTasks.completeTask(
        east.getClient(),
        OversizedHistoryScenarioTest.QUEUE_NAME,
        IntStream.range(0, stepCount)
            .mapToObj(OversizedHistoryScenarioTest::createActivity)
            .toList());
    scenario.awaitReplication();
    east.holdReplication();
    Payloads result = TextPayloads.encodeText("x".repeat(2_000_000));
    for (int index = 0; index < stepCount; index++) {
      OversizedHistoryScenarioTest.completeActivity(east.getClient(), result);
    }

    central.getClient().failOverByForce();
    central.getClient().signalWorkflow(WORKFLOW_ID, "winning");
    scenario.healFaults();
    scenario.getScheduler().runUntil("the switch", () -> countRows(PartitionTable.ROLLBACK) > 0);

    assertThat(countRows(PartitionTable.SALVAGEABLE_STEP)).isEqualTo(stepCount);
    assertThat(east.getClient().listRollbacks().getFirst().getStepsCount()).isEqualTo(stepCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildCommitsTheIndexRowsOfManyRunsInPages(boolean restartsBetweenPages) {
    int runCount = 20;
    startWorkflow(createStart(WORKFLOW_ID, MEBIBYTE));
    scenario.awaitReplication();
    east.holdReplication();
    assertThatThrownBy(
            () ->
                east.getClient()
                    .callOnce(
                        WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
                        scenario.getRequests().createTerminate(WORKFLOW_ID)))
        .isInstanceOf(ApiException.class);
    central.getClient().failOverByForce();
    BackgroundTaskHold slice = holdReads(1, "Rebuild").getFirst();
    for (int index = 0; index < runCount; index++) {
      central.getClient().terminateWorkflow(WORKFLOW_ID);
      central
          .getClient()
          .call(
              WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
              createStart(WORKFLOW_ID, MEBIBYTE).build());
    }
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(20));
    int initialRowCount = countRows(PartitionTable.VISIBILITY);

    slice.releaseTask();
    scenario
        .getScheduler()
        .runUntil(
            "the first index rows",
            () -> countRows(PartitionTable.VISIBILITY) > initialRowCount + runCount);
    int firstRowCount = countRows(PartitionTable.VISIBILITY);
    if (restartsBetweenPages) {
      east.killNodes();
      east.startNodes();
    }
    scenario.runFor(Duration.ofSeconds(40));

    assertThat(firstRowCount + runCount).isLessThan(countRows(PartitionTable.VISIBILITY));
    assertThat(east.getClient().listRuns())
        .hasSize(runCount + 1)
        .isEqualTo(central.getClient().listRuns());
    assertThat(countRows(PartitionTable.RETENTION)).isEqualTo(runCount);
    var count = CountWorkflowExecutionsRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    assertThat(
            east.getClient()
                .call(WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(), count.build())
                .getCount())
        .isEqualTo(runCount + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchDescribesALongTailInBoundedRows(boolean restartsDuringSwitch) {
    startWorkflow(createStart(WORKFLOW_ID, 1));
    scenario.awaitReplication();
    east.holdReplication();
    List<String> signalNames =
        IntStream.range(0, 3_000).mapToObj(index -> "%01000d".formatted(index)).toList();
    signalNames.forEach(name -> east.getClient().signalWorkflow(WORKFLOW_ID, name));
    central.getClient().failOverByForce();
    central.getClient().signalWorkflow(WORKFLOW_ID, "winning");
    LiveObjects descriptions = new LiveObjects(RolledBackInput.class);

    scenario.healFaults();
    scenario
        .getScheduler()
        .runUntil("two pages of inputs", () -> countRows(PartitionTable.PENDING_INPUT) > 1_200);
    assertThat(descriptions.countNewInstances()).isLessThan(1_200);
    assertThat(countRows(PartitionTable.ROLLBACK_PART)).isGreaterThan(2);
    if (restartsDuringSwitch) {
      east.killNodes();
      east.startNodes();
    }
    scenario.waitUntil("the switch", () -> countRows(PartitionTable.ROLLBACK) > 1);

    List<RollbackRecord> records = east.getClient().listRollbacks();
    assertThat(records).allMatch(record -> record.getSerializedSize() < MEBIBYTE / 2);
    assertThat(records).extracting(RollbackRecord::getSequence).isSorted().doesNotHaveDuplicates();
    assertThat(records.stream().flatMap(record -> record.getInputsList().stream()))
        .extracting(RolledBackInput::getSignalName)
        .containsExactlyElementsOf(signalNames);
    assertThat(records)
        .extracting(RollbackRecord::getKind, RollbackRecord::getForkId)
        .containsOnly(
            tuple(RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH, records.getLast().getForkId()));
    scenario.finish();
  }

  @Test
  void reportsStopAtTheLimitOnExecutions() {
    String queueName = OversizedHistoryScenarioTest.QUEUE_NAME;
    ManualTasks.startWorkflow(scenario, WORKFLOW_ID, queueName);
    scenario.awaitReplication();
    east.holdReplication();
    ManualTasks.completeTask(
        east.getClient(), queueName, List.of(OversizedHistoryScenarioTest.createActivity(0)));
    OversizedHistoryScenarioTest.completeActivity(east.getClient(), TextPayloads.encodeText("x"));
    Command.Builder marker =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_RECORD_MARKER);
    marker.getRecordMarkerCommandAttributesBuilder().setMarkerName("LocalActivity");
    List<Command> commands = new ArrayList<>(Collections.nCopies(10_000, marker.build()));
    commands.add(ManualTasks.createContinueAsNew());
    for (int index = 0; index < 10; index++) {
      ManualTasks.completeTask(east.getClient(), queueName, commands);
    }
    central.getClient().failOverByForce();
    central.getClient().signalWorkflow(WORKFLOW_ID, "winning");

    scenario.healFaults();
    scenario.waitUntil("the switch", () -> countRows(PartitionTable.ROLLBACK) > 1);

    assertThat(east.getClient().listRollbacks().getFirst().getStepsList())
        .extracting(RolledBackStep::getOutcome)
        .containsExactly(StepOutcome.STEP_OUTCOME_UNKNOWN);
    var report = east.getClient().listRepeatedSteps();
    assertThat(report.getUnreadWorkflowCount()).isEqualTo(1);
    assertThat(report.getLostLocalActivityCount()).isLessThan(100_000);
  }

  private List<WorkflowExecution> createRuns() {
    List<WorkflowExecution> runs = new ArrayList<>();
    for (int index = 0; index < RUN_COUNT; index++) {
      runs.add(startWorkflow(createStart(WORKFLOW_ID, 100)));
      east.getClient().terminateWorkflow(WORKFLOW_ID);
    }
    scenario.awaitReplication();
    return runs;
  }

  private WorkflowExecution startRunWithLosingRival() {
    central.getClient().failOverGracefully();
    central.holdReplication();
    central.getClient().startWorkflow(WORKFLOW_ID, new Step.AwaitSignal("release"));
    east.getClient().failOverByForce();
    WorkflowExecution run = startWorkflow(createStart(WORKFLOW_ID, 100));
    scenario.healFaults();
    scenario.awaitReplication();
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    return run;
  }

  private void purgeCurrentRun() {
    deleteRun(startWorkflow(createStart(WORKFLOW_ID, 1)));
    scenario.waitUntil("the purge", () -> countRows(PartitionTable.PURGE) == 0);
  }

  private void deleteRun(WorkflowExecution run) {
    east.getClient()
        .call(WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(), requests.createDelete(run));
  }

  private int[] countScannedRunRows() {
    int[] rowCount = {0};
    eastDisk.setScanListener(
        key ->
            rowCount[0] += !isCounting && PartitionRows.isInTable(key, PartitionTable.RUN) ? 1 : 0);
    return rowCount;
  }

  /** Returns the list that receives the number of new memos at every hundredth scanned run row. */
  private List<Long> sampleMemosInRunScans() {
    LiveObjects memos = new LiveObjects(Memo.class);
    List<Long> memoCounts = new ArrayList<>();
    int[] rowCount = {0};
    eastDisk.setScanListener(
        key -> {
          if (!isCounting
              && PartitionRows.isInTable(key, PartitionTable.RUN)
              && ++rowCount[0] % 100 == 0) {
            memoCounts.add(memos.countNewInstances());
          }
        });
    return memoCounts;
  }

  private int countRows(PartitionTable table) {
    int[] rowCount = {0};
    isCounting = true;
    eastDisk
        .getRows()
        .scan(
            new byte[] {0},
            new byte[] {-1},
            (key, _) -> {
              rowCount[0] += PartitionRows.isInTable(key, table) ? 1 : 0;
              return true;
            });
    isCounting = false;
    return rowCount[0];
  }
}
