package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A leader stores a call, its reply is lost, and the next run starts before the router's retry. */
final class RepeatedCallScenarioTest {
  private static final String WORKFLOW_ID = "shipment";
  private static final WorkflowExecution CURRENT_RUN =
      RequestFactory.createExecution(WORKFLOW_ID, "");

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(3)
              .withPartitionCount(1));
  private final SimulatedSite site = scenario.getSite("east");
  private final RequestFactory requests = scenario.getRequests();
  private final ScenarioClient client = site.getClient();
  private final ScenarioClient caller = scenario.createClient("east", Scenario.NAMESPACE);

  @Test
  void terminationSparesTheNextRun() {
    assertNextRunIsSpared(
        WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
        _ -> requests.createTerminate(WORKFLOW_ID));
  }

  @Test
  void deletionSparesTheNextRun() {
    assertNextRunIsSpared(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        _ -> requests.createDelete(CURRENT_RUN));
  }

  @Test
  void resetSparesTheNextRun() {
    assertNextRunIsSpared(
        WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
        runId -> requests.createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4));
  }

  @Test
  void startSparesTheNextRun() {
    assertNextRunIsSpared(
        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), _ -> createReplacingStart().build());
  }

  @Test
  void cancellationWithoutARequestIdSparesTheNextRun() {
    assertNextRunIsSpared(
        WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
        _ -> requests.createCancel(WORKFLOW_ID).toBuilder().clearRequestId().build());
  }

  @Test
  void activityPauseSparesTheNextRun() {
    assertNextRunIsSpared(
        WorkflowServiceGrpc.getPauseActivityMethod(),
        _ ->
            PauseActivityRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setExecution(CURRENT_RUN)
                .setId("step")
                .build());
  }

  @Test
  void activityCompletionByIdSparesTheNextRun() {
    assertNextRunIsSpared(
        WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
        _ ->
            RespondActivityTaskCompletedByIdRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setWorkflowId(WORKFLOW_ID)
                .setActivityId("step")
                .build());
  }

  @Test
  void updateSparesTheNextRun() {
    startRunWithActivity();
    NetworkFault fault = dropRepliesToCaller();
    var call =
        caller
            .getChannel()
            .call(
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                requests.createUpdate(WORKFLOW_ID, "book"),
                Duration.ofMinutes(1));
    scenario.runFor(Duration.ofMillis(200));
    String nextRunId = startRunWithActivity();
    var expected = client.describeRun(WORKFLOW_ID, nextRunId);
    scenario.runFor(Duration.ofMillis(200));
    fault.heal();
    assertThat(call).isNotDone();

    assertThatThrownBy(() -> scenario.getScheduler().awaitResult(call))
        .hasMessageContaining("aborted by closing workflow");

    assertThat(client.describeRun(WORKFLOW_ID, "")).isEqualTo(expected);
  }

  /** {@code requestFactory} gets the ID of the first run. */
  private <Q extends Message> void assertNextRunIsSpared(
      MethodDescriptor<Q, ? extends Message> method, Function<String, Q> requestFactory) {
    Q request = requestFactory.apply(startRunWithActivity());
    NetworkFault fault = dropRepliesToCaller();
    var call = caller.getChannel().call(method, request, ApiChannel.CALL_TIMEOUT);
    scenario.runFor(Duration.ofMillis(200));
    fault.heal();
    String nextRunId = startRunWithActivity();
    var expected = client.describeRun(WORKFLOW_ID, nextRunId);
    assertThat(call).isNotDone();

    scenario.getScheduler().awaitResult(call);

    assertThat(client.describeRun(WORKFLOW_ID, "")).isEqualTo(expected);
  }

  private NetworkFault dropRepliesToCaller() {
    NodeId leader = new PartitionLeaders(scenario, 1).findLeader(WORKFLOW_ID);
    SimulatedNode follower =
        site.getNodes().stream()
            .filter(node -> !node.getNodeId().equals(leader))
            .findFirst()
            .orElseThrow();
    SimulatedNode otherNode =
        site.getNodes().stream()
            .filter(node -> !node.getNodeId().equals(follower.getNodeId()))
            .findFirst()
            .orElseThrow();
    caller.getChannel().moveToSite(follower.getDirectAddress());
    client.getChannel().moveToSite(otherNode.getDirectAddress());
    return scenario.getNetwork().dropFrames(Route.matchOneWay(leader, follower.getNodeId()), 1);
  }

  private StartWorkflowExecutionRequest.Builder createReplacingStart() {
    return requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
        .setWorkflowIdConflictPolicy(
            WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
  }

  private String startRunWithActivity() {
    var start =
        client.call(
            WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
            createReplacingStart().setRequestEagerExecution(true).build());
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(start.getEagerWorkflowTask().getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("step")
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setStartToCloseTimeout(Durations.fromHours(1))
        .getActivityTypeBuilder()
        .setName("step");
    client.call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    return start.getRunId();
  }
}
