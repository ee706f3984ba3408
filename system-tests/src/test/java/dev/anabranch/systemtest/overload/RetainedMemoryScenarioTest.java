package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.LiveObjects;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Objects of any size, which must become unreachable while calls and timers still wait. */
final class RetainedMemoryScenarioTest {
  private static final Step AWAIT_RELEASE = new Step.AwaitSignal("release");

  @Nested
  final class OneNode extends MemoryFixture {
    private static final int MAX_HISTORY_READ_COUNT = 48;

    OneNode() {
      super(ONE_NODE.withPartitionCount(1));
    }

    @Test
    void queuedReadsOfAnEarlierRunKeepNoCopyOfIt() {
      WorkflowExecution earlierRun = startWorkflow(createStart("large", 200_000));
      east.getClient().terminateWorkflow("large");
      WorkflowExecution currentRun = startWorkflow(createStart("large", 1));
      List<BackgroundTaskHold> holds = holdReads(MAX_HISTORY_READ_COUNT, "HistoryReader");
      var heldReads =
          sendCalls(
              MAX_HISTORY_READ_COUNT,
              WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
              GetWorkflowExecutionHistoryReverseRequest.newBuilder()
                  .setNamespace(Scenario.NAMESPACE)
                  .setExecution(currentRun)
                  .build());
      scenario.waitUntil("the held reads", holds.getLast()::hasTask);
      LiveObjects memos = new LiveObjects(Memo.class);

      var method = WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod();
      var queuedReads = sendCalls(100, method, requests.createHistoryRequest(earlierRun));
      scenario.runFor(Duration.ofSeconds(1));

      assertThat(queuedReads).noneMatch(CompletableFuture::isDone);
      assertThat(memos.countNewInstances()).isLessThan(5);
      releaseReads(holds);
      assertThat(awaitResults(heldReads)).hasSize(MAX_HISTORY_READ_COUNT);
      assertThat(awaitResults(queuedReads)).hasSize(100);
    }

    @Test
    void slowCallsDoNotKeepTheTasksOfPollsThatTheyHadClaimed() {
      east.startWorker();
      LiveObjects tasks = new LiveObjects(StartedTask.class);

      for (int index = 0; index < 15; index++) {
        var _ = holdReads(1, "WorkflowCache");
        var _ =
            sendCall(
                WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
                createStart("slow-" + index, 1).build());
        scenario.runFor(Duration.ofMillis(250));
        east.getClient().startWorkflow("delivered-" + index, AWAIT_RELEASE);
        east.getClient()
            .awaitEvents("delivered-" + index, EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
      }

      assertThat(tasks.countNewInstances()).isLessThan(3);
    }
  }

  @Nested
  final class ThreeNodes extends MemoryFixture {
    ThreeNodes() {
      super(ONE_NODE.withNodesPerSite(3).withPartitionCount(1));
    }

    @Test
    void closedSessionKeepsNoWorkflows() {
      LiveObjects entries = new LiveObjects(WorkflowEntry.class);
      IntStream.range(0, 50).forEach(index -> startWorkflow(createStart("cached-" + index, 1)));
      assertThat(entries.countNewInstances()).isGreaterThan(45);

      scenario.getNetwork().cutRoutes(_ -> true);
      scenario.runFor(Duration.ofSeconds(3));

      assertThat(entries.countNewInstances()).isLessThan(5);
    }
  }

  @Nested
  final class ThreeSites extends MemoryFixture {
    ThreeSites() {
      super(
          ScenarioOptions.DEFAULT
              .withNodesPerSite(1)
              .withPartitionCount(1)
              .withPartition(PartitionOptions.DEFAULTS.withCacheBytes(0)));
    }

    @Test
    void updatesThatAwaitASecondSiteKeepNoStates() {
      var settings = SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE);
      scenario.createNamespace("ledger", "east", settings.build());
      RequestFactory ledgerRequests = new RequestFactory("ledger");
      startWorkflow(createStart("large", 1_000_000).setNamespace("ledger"));
      var update = ledgerRequests.createUpdate("large", "reroute");
      var _ = sendCall(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);
      scenario.runFor(Duration.ofSeconds(1));
      NetworkFault hold = east.holdReplication();
      var _ =
          sendCall(
              WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
              ledgerRequests.createSignal("large", "unconfirmed"));
      var poll = PollWorkflowExecutionUpdateRequest.newBuilder().setNamespace("ledger");
      poll.getUpdateRefBuilder()
          .setWorkflowExecution(update.getWorkflowExecution())
          .setUpdateId(update.getRequest().getMeta().getUpdateId());
      scenario.runFor(Duration.ofMillis(100));
      LiveObjects memos = new LiveObjects(Memo.class);

      List<CompletableFuture<PollWorkflowExecutionUpdateResponse>> polls = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        polls.add(
            sendCall(WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(), poll.build()));
        scenario.runFor(Duration.ofMillis(50));
      }

      assertThat(polls).noneMatch(CompletableFuture::isDone);
      assertThat(memos.countNewInstances()).isLessThan(5);
      hold.heal();
      assertThat(awaitResults(polls)).hasSize(20);
    }

    @Test
    void logsOfAllNamespacesShareOneTailWhileASiteIsDown() {
      List<String> namespaces = IntStream.range(0, 12).mapToObj(index -> "team-" + index).toList();
      namespaces.forEach(
          name -> scenario.createNamespace(name, "east", SettingsUpdate.getDefaultInstance()));
      scenario.runFor(Duration.ofSeconds(5));
      scenario.getSite("west").killNodes();
      LiveObjects segments = new LiveObjects(LogSegment.class);

      namespaces.forEach(name -> startWorkflow(createStart(name, 300_000).setNamespace(name)));
      scenario.runFor(Duration.ofSeconds(10));

      assertThat(segments.countNewInstances()).isLessThan(5);
    }
  }
}
