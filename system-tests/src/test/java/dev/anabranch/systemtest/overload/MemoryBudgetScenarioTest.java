package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ReadBranchRequest;
import dev.anabranch.server.partition.context.PartitionMetrics;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Work that waits for one of a node's memory budgets, and then completes. */
final class MemoryBudgetScenarioTest {
  @Nested
  final class OneSite extends MemoryFixture {
    OneSite() {
      super(
          ONE_NODE
              .withPartitionCount(16)
              .withPartition(PartitionOptions.DEFAULTS.withCacheBytes(1L << 30)));
    }

    @Test
    void reportsRunThreeAtATime() {
      startWorkflow(createStart("reported", 1));
      List<BackgroundTaskHold> holds = holdReads(10, "PartitionReconciliation");
      var request =
          ReadBranchRequest.newBuilder()
              .setNamespace(Scenario.NAMESPACE)
              .setWorkflowId("reported")
              .build();

      var reports = sendCalls(10, AdminServiceGrpc.getReadBranchMethod(), request);
      scenario.runFor(Duration.ofMillis(500));

      assertThat(countStartedReads(holds)).isEqualTo(3);
      releaseReads(holds);
      assertThat(awaitResults(reports)).hasSize(10);
    }

    @Test
    void resetsReserveTheirHistoriesUntilTheyCommit() {
      east.startWorker();
      Payloads script =
          scenario.getScripts().registerScript(List.of(new Step.AwaitSignal("release")));
      List<WorkflowExecution> executions =
          IntStream.range(0, 24)
              .mapToObj(
                  index -> startWorkflow(createStart("large-" + index, 2_000_000).setInput(script)))
              .toList();
      scenario.runFor(Duration.ofSeconds(5));
      east.getNodes().getFirst().getMachine().getDisk().setSyncLatency(Duration.ofMillis(400));
      // The sync of this start blocks the writer of the log.
      var _ =
          sendCall(
              WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
              createStart("small", 1)
                  .setTaskQueue(TaskQueue.newBuilder().setName("unpolled"))
                  .build());
      scenario.runFor(Duration.ofMillis(10));
      double earlierCount = east.getCounterTotal(PartitionMetrics.DECIDED_TRANSITIONS);

      var method = WorkflowServiceGrpc.getResetWorkflowExecutionMethod();
      var resets =
          executions.stream()
              .map(execution -> sendCall(method, requests.createReset(execution, 4)))
              .toList();
      scenario.runFor(Duration.ofMillis(90));

      assertThat(east.getCounterTotal(PartitionMetrics.DECIDED_TRANSITIONS) - earlierCount)
          .isEqualTo(16.0);
      scenario.healFaults();
      assertThat(awaitResults(resets)).hasSameSizeAs(executions);
    }

    @Test
    void simultaneousTimersLoadABoundedNumberOfWorkflows() {
      int workflowCount = 600;
      for (int index = 0; index < workflowCount; index++) {
        startWorkflow(
            createStart("timed-" + index, 1).setWorkflowRunTimeout(Durations.fromSeconds(40)));
      }
      scenario.runFor(Duration.ofSeconds(5));
      east.killNodes();
      east.startNodes();
      List<BackgroundTaskHold> holds = holdReads(workflowCount, "WorkflowCache");

      scenario.runFor(Duration.ofSeconds(40));

      assertThat(countStartedReads(holds)).isEqualTo(512);
      releaseReads(holds);
      scenario.runFor(Duration.ofSeconds(1));
      assertThat(east.getClient().listRuns())
          .hasSize(workflowCount)
          .allMatch(WorkflowExecutionInfo::hasCloseTime);
    }
  }

  @Nested
  final class SmallHeap extends MemoryFixture {
    SmallHeap() {
      super(
          ONE_NODE
              .withPartitionCount(2)
              .withPartition(PartitionOptions.DEFAULTS.withHeapBytes(512 << 20)));
    }

    @Test
    void smallHeapLoadsOneLargeWorkflowAtATime() {
      List<WorkflowExecution> executions =
          IntStream.range(0, 4)
              .mapToObj(index -> startWorkflow(createStart("large-" + index, 200_000)))
              .toList();
      scenario.runFor(Duration.ofSeconds(10));
      east.killNodes();
      east.startNodes();
      scenario.runFor(Duration.ofSeconds(20));
      List<BackgroundTaskHold> holds = holdReads(executions.size(), "LargeWorkflows");

      var method = WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod();
      var descriptions =
          executions.stream()
              .map(execution -> sendCall(method, requests.createDescribe(execution)))
              .toList();
      scenario.runFor(Duration.ofSeconds(1));

      assertThat(countStartedReads(holds)).isOne();
      releaseReads(holds);
      assertThat(awaitResults(descriptions)).hasSameSizeAs(executions);
    }
  }

  @Nested
  final class LaggingSite extends MemoryFixture {
    private static final int WORKFLOW_COUNT = 26;
    private static final long MAX_TRANSITIONS_IN_WINDOW = 16;

    private final SimulatedSite west = scenario.getSite("west");

    LaggingSite() {
      super(
          ScenarioOptions.DEFAULT
              .withNodesPerSite(1)
              .withPartitionCount(64)
              .withConfigValue("replication.log-limit", "1KiB"));
    }

    @Test
    void snapshotsOfAllPartitionsShareOneWindow() {
      startMissedWorkflows();
      scenario.runFor(Duration.ofSeconds(65));
      long initialReadCount = countSnapshotReads();
      startCatchUpWithoutResponses("NamespaceSnapshotReader");

      assertThat(countSnapshotReads() - initialReadCount).isBetween(1L, MAX_TRANSITIONS_IN_WINDOW);
      finishCatchUp();
    }

    @Test
    void logsOfAllPartitionsShareOneWindow() {
      startMissedWorkflows();
      startCatchUpWithoutResponses("OriginLog");

      assertThat(west.getCounterTotal("anabranch.partition.transitions.replicated"))
          .isBetween(1L, MAX_TRANSITIONS_IN_WINDOW);
      finishCatchUp();
    }

    @Test
    void fetchesOfAllPartitionsShareOneWindow() {
      scenario.awaitReplication();
      scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("west")));
      startLargeWorkflows();
      var machine = west.getNodes().getFirst().getMachine();
      var loads =
          Stream.generate(() -> machine.holdBackgroundTask("WorkflowCache")).limit(20).toList();

      var failover =
          west.getClient()
              .getChannel()
              .call(
                  AdminServiceGrpc.getFailoverNamespaceMethod(),
                  requests.createFailover("west", /* isForced= */ true),
                  ApiChannel.CALL_TIMEOUT);
      scenario.waitUntil("the first load", loads.getFirst()::hasTask);
      scenario.runFor(Duration.ofSeconds(3));

      assertThat(countStartedReads(loads)).isEqualTo(MAX_TRANSITIONS_IN_WINDOW);
      releaseReads(loads);
      scenario.waitUntil("the end of the failover call", failover::isDone);
      west.getClient().awaitActive();
      assertThat(west.getClient().listRuns()).hasSize(WORKFLOW_COUNT);
    }

    private long countSnapshotReads() {
      return east.getCounterTotal("anabranch.replication.snapshot.reads");
    }

    private void startLargeWorkflows() {
      IntStream.range(0, WORKFLOW_COUNT)
          .forEach(index -> startWorkflow(createStart("missed-" + index, 2_000_000)));
      scenario.awaitReplication(List.of("east", "central"));
    }

    private void startMissedWorkflows() {
      scenario.awaitReplication();
      west.killNodes();
      startLargeWorkflows();
      // The calls that were sent to west time out.
      scenario.runFor(Duration.ofSeconds(6));
    }

    /** Holds the bulk read thread of each loop until every partition has a read to start. */
    private void startCatchUpWithoutResponses(String readerName) {
      scenario
          .getNetwork()
          .cutRoutes(Route.matchReplication().and(Route.matchOneWay("central", "west")));
      List<BackgroundTaskHold> holds = holdReads(2, readerName);
      west.startNodes();
      // The link's initial window admits four reads, which can all wait on one loop.
      scenario.waitUntil("the first read", holds.getFirst()::hasTask);
      scenario.runFor(Duration.ofSeconds(5));
      scenario.getNetwork().holdFrames(Route.matchOneWay("west", "east"));
      holds.forEach(BackgroundTaskHold::cancelHold);
      scenario.runFor(Duration.ofMillis(900));
    }

    private void finishCatchUp() {
      scenario.healFaults();
      scenario.awaitReplication();
    }
  }
}
