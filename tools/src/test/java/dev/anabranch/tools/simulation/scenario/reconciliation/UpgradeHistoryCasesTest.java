package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.Route;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While the format version is 1, another site can serve any branch and activate without a fence.
 */
class UpgradeHistoryCasesTest extends ThreeSiteFixture {
  private static final TaskQueue STICKY_QUEUE =
      TaskQueue.newBuilder()
          .setName("sticky")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
          .setNormalName(RequestFactory.TASK_QUEUE.getName())
          .build();

  UpgradeHistoryCasesTest() {
    super(OPTIONS, FormatVersions.VERSION_1);
  }

  @Test
  void stickyTaskHasTheFullHistoryUntilEverySiteHasTheWinningBranch() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold =
        scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("east")));
    sendSignal(east, "stranded");
    west.getClient().failOverByForce();
    completeTask(west, pollWorkflowTask(west));

    PollWorkflowTaskQueueResponse task = startStickyTask(west);
    assertThat(task.getHistory().getEvents(0).getEventId()).isOne();

    completeTask(west, task);
    hold.heal();
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(startStickyTask(west).getHistory().getEvents(0).getEventId()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverToASiteWithoutFencesWaitsUntilItHasTheConfirmedHistory(boolean isFormatUnknown) {
    startReplicated(AWAIT_RELEASE);
    ByteString formatMethodId = UpgradeRecoveryTest.encodeMethodId("format.range");
    scenario
        .getNetwork()
        .dropMatchingFrames(
            Route.matchClass(TrafficClass.CONTROL),
            frame -> isFormatUnknown && frame.substring(1).startsWith(formatMethodId));
    List<NetworkFault> holds = List.of(holdReplication(east, west), holdReplication(central, west));
    String confirmed = sendSignal(east, "confirmed");
    scenario.awaitReplication(List.of("east", "central"));

    east.killNodes();
    scenario.runFor(Duration.ofSeconds(10));
    var _ =
        catchThrowable(
            () ->
                central
                    .getClient()
                    .callOnce(
                        AdminServiceGrpc.getFailoverNamespaceMethod(),
                        scenario.getRequests().createFailover("west", /* isForced= */ true)));
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(
            west.getClient()
                .describeNamespace()
                .getNamespace()
                .getPendingFailover()
                .getTargetSite())
        .isEqualTo("west");
    holds.forEach(NetworkFault::heal);
    west.getClient().awaitActive();
    assertThat(getSignals(west)).containsExactly(confirmed);
  }

  @Test
  void stickyTaskOfAForkedRunIsRepeatedAfterAGracefulFailover() {
    startReplicated(AWAIT_RELEASE);
    west.getClient().failOverByForce();
    completeTask(west, pollWorkflowTask(west));
    scenario.runFor(Duration.ofSeconds(3));
    PollWorkflowTaskQueueResponse task = startStickyTask(west);
    central.getClient().failOverGracefully();

    assertThat(catchApiException(() -> completeTask(central, task)))
        .hasMessageContaining("sticky task");
  }

  @Test
  void isolatedSiteReturnsOnlyAResultThatEverySiteStores() {
    startReplicatedWithWorker();
    scenario.runFor(Duration.ofSeconds(5));
    scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("west")));
    String runId = east.getClient().startWorkflow("recent");
    scenario.runFor(Duration.ofSeconds(5));
    central.isolate();
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(RequestFactory.createExecution("recent", runId));

    ApiException error =
        catchApiException(
            () ->
                central
                    .getClient()
                    .callOnce(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request));

    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(getEvents(central, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED)).hasSize(1);
  }

  private static PollWorkflowTaskQueueResponse startStickyTask(SimulatedSite site) {
    sendSignal(site, "tracking");
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(STICKY_QUEUE);
    return site.getClient()
        .callOnce(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll.build());
  }

  private static void completeTask(SimulatedSite site, PollWorkflowTaskQueueResponse task) {
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    completion
        .getStickyAttributesBuilder()
        .setWorkerTaskQueue(STICKY_QUEUE)
        .setScheduleToStartTimeout(Durations.fromSeconds(10));
    site.getClient()
        .callOnce(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
  }
}
