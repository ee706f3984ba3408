package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallHeaders;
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
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Rejection;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A leader stores a call that removes its own target, and the router repeats the call. */
final class LostReplyScenarioTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(3)
              .withPartitionCount(1));
  private final SimulatedSite site = scenario.getSite("east");
  private final ScenarioClient client = site.getClient();

  @Test
  void storedWorkflowTaskResultIsNotRefused() {
    Code code = callWithLostReply(getRespondWorkflowTaskCompletedMethod(), startWorkflowTask());

    assertThat(client.getHistory(WORKFLOW_ID, ""))
        .extracting(HistoryEvent::getEventType)
        .containsOnlyOnce(EVENT_TYPE_WORKFLOW_TASK_COMPLETED);
    assertThat(code).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void storedActivityResultIsAcknowledged() {
    var completion = startWorkflowTask().toBuilder();
    completion
        .getCommandsBuilder(0)
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setRequestEagerExecution(true);
    var response = client.call(getRespondWorkflowTaskCompletedMethod(), completion.build());
    var result =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(response.getActivityTasks(0).getTaskToken())
            .build();

    Code code = callWithLostReply(getRespondActivityTaskCompletedMethod(), result);

    assertThat(client.getHistory(WORKFLOW_ID, ""))
        .extracting(HistoryEvent::getEventType)
        .containsOnlyOnce(EVENT_TYPE_ACTIVITY_TASK_COMPLETED);
    assertThat(code).isEqualTo(Code.OK);
    var laterCall = startCall(getRespondActivityTaskCompletedMethod(), result);
    assertThat(scenario.getScheduler().awaitResult(laterCall)).isEqualTo(Code.OK);
  }

  @Test
  void repeatedResponseSaysThatTheTaskWasDiscarded() {
    client.call(
        getRespondWorkflowTaskCompletedMethod(), startWorkflowTask(Durations.fromSeconds(30)));
    startUpdate();
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE);
    var task = client.call(getPollWorkflowTaskQueueMethod(), poll.build());
    startUpdate();
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .setReturnNewWorkflowTask(true);
    completion.getCapabilitiesBuilder().setDiscardSpeculativeWorkflowTaskWithEvents(true);
    completion
        .addMessagesBuilder()
        .setId("rejection")
        .setProtocolInstanceId(task.getMessages(0).getProtocolInstanceId())
        .setBody(Any.pack(Rejection.getDefaultInstance()));

    var response =
        dropFirstReply(
            () ->
                client
                    .getChannel()
                    .call(
                        getRespondWorkflowTaskCompletedMethod(),
                        completion.build(),
                        ApiChannel.CALL_TIMEOUT));

    assertThat(response.getWorkflowTask().getStartedEventId()).isEqualTo(task.getStartedEventId());
    assertThat(response.getResetHistoryEventId()).isEqualTo(task.getPreviousStartedEventId());
  }

  @Test
  void storedDeletionIsNotRefused() {
    var execution = RequestFactory.createExecution(WORKFLOW_ID, client.startWorkflow(WORKFLOW_ID));
    var deletion = scenario.getRequests().createDelete(execution);

    Code code = callWithLostReply(getDeleteWorkflowExecutionMethod(), deletion);

    assertThat(client.listRuns()).isEmpty();
    assertThat(code).isEqualTo(Code.UNAVAILABLE);
  }

  private RespondWorkflowTaskCompletedRequest startWorkflowTask() {
    return startWorkflowTask(RequestFactory.WORKFLOW_TASK_TIMEOUT);
  }

  /** Returns the result of a new workflow's first task, which schedules an activity. */
  private RespondWorkflowTaskCompletedRequest startWorkflowTask(
      com.google.protobuf.Duration timeout) {
    var start =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowTaskTimeout(timeout)
            .setRequestEagerExecution(true);
    var task = client.call(getStartWorkflowExecutionMethod(), start.build()).getEagerWorkflowTask();
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("step")
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setStartToCloseTimeout(Durations.fromHours(1))
        .getActivityTypeBuilder()
        .setName("step");
    return completion.build();
  }

  private void startUpdate() {
    Futures.logUnexpectedFailure(
        site.getBalancer()
            .openChannel(CallHeaders.JAVA_SDK)
            .call(
                getUpdateWorkflowExecutionMethod(),
                scenario.getRequests().createUpdate(WORKFLOW_ID, "book"),
                ApiChannel.CALL_TIMEOUT));
    scenario.runFor(Duration.ofMillis(100));
  }

  private <Q extends Message> Code callWithLostReply(
      MethodDescriptor<Q, ? extends Message> method, Q request) {
    return dropFirstReply(() -> startCall(method, request));
  }

  /** Calls a follower, whose first attempt times out because the leader's reply is dropped. */
  private <R> R dropFirstReply(Supplier<CompletableFuture<R>> call) {
    NodeId leader = new PartitionLeaders(scenario, 1).findLeader(WORKFLOW_ID);
    SimulatedNode follower =
        site.getNodes().stream()
            .filter(node -> !node.getNodeId().equals(leader))
            .findFirst()
            .orElseThrow();
    client.getChannel().moveToSite(follower.getDirectAddress());
    NetworkFault fault =
        scenario.getNetwork().dropFrames(Route.matchOneWay(leader, follower.getNodeId()), 1);
    CompletableFuture<R> result = call.get();
    scenario.runFor(Duration.ofMillis(200));
    fault.heal();
    return scenario.getScheduler().awaitResult(result);
  }

  private <Q extends Message> CompletableFuture<Code> startCall(
      MethodDescriptor<Q, ? extends Message> method, Q request) {
    return client
        .getChannel()
        .call(method, request, ApiChannel.CALL_TIMEOUT)
        .handle(
            (_, failure) ->
                failure == null ? Code.OK : ApiException.fromFailure(failure).getCode());
  }
}
