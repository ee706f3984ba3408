package dev.anabranch.systemtest.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Priority;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueRequest;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A worker that a test drives one call at a time. No timeout of its tasks ends within a test. */
final class ManualWorker {
  private static final com.google.protobuf.Duration ACTIVITY_TIMEOUT = Durations.fromHours(1);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(70);

  private final String identity;
  private final ScenarioClient client;

  ManualWorker(Scenario scenario, String site, String identity) {
    this.identity = identity;
    this.client = scenario.createClient(site, Scenario.NAMESPACE);
  }

  ScenarioClient getClient() {
    return client;
  }

  static Command createActivity(String activityId, int priority) {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .setScheduleActivityTaskCommandAttributes(
            ScheduleActivityTaskCommandAttributes.newBuilder()
                .setActivityId(activityId)
                .setActivityType(ActivityType.newBuilder().setName("step"))
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .setStartToCloseTimeout(ACTIVITY_TIMEOUT)
                .setPriority(Priority.newBuilder().setPriorityKey(priority)))
        .build();
  }

  /** Starts a workflow whose first workflow task schedules {@code activities}. */
  void scheduleActivities(String workflowId, List<Command> activities) {
    client.startWorkflow(workflowId);
    completeTask(
        createCompletion(pollWorkflowTask(RequestFactory.TASK_QUEUE)).addAllCommands(activities));
  }

  PollWorkflowTaskQueueResponse pollWorkflowTask(TaskQueue queue) {
    return client.callOnce(
        WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), createWorkflowPoll(queue));
  }

  /** Sends a poll that stays in flight while the test continues. */
  CompletableFuture<PollWorkflowTaskQueueResponse> startWorkflowPoll(TaskQueue queue) {
    return client
        .getChannel()
        .call(
            WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
            createWorkflowPoll(queue),
            POLL_TIMEOUT);
  }

  private PollWorkflowTaskQueueRequest createWorkflowPoll(TaskQueue queue) {
    return PollWorkflowTaskQueueRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setTaskQueue(queue)
        .setIdentity(identity)
        .build();
  }

  RespondWorkflowTaskCompletedRequest.Builder createCompletion(PollWorkflowTaskQueueResponse task) {
    return RespondWorkflowTaskCompletedRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setIdentity(identity)
        .setTaskToken(task.getTaskToken());
  }

  RespondWorkflowTaskCompletedResponse completeTask(
      RespondWorkflowTaskCompletedRequest.Builder request) {
    return client.call(
        WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), request.build());
  }

  PollActivityTaskQueueRequest.Builder createActivityPoll() {
    return PollActivityTaskQueueRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setIdentity(identity);
  }

  PollActivityTaskQueueResponse pollActivity() {
    return client.callOnce(
        WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), createActivityPoll().build());
  }

  /** Sends a poll that stays in flight while the test continues. */
  CompletableFuture<PollActivityTaskQueueResponse> startActivityPoll() {
    return client
        .getChannel()
        .call(
            WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
            createActivityPoll().build(),
            POLL_TIMEOUT);
  }

  void completeActivity(ByteString taskToken) {
    client.callOnce(
        WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setIdentity(identity)
            .setTaskToken(taskToken)
            .build());
  }

  DescribeTaskQueueResponse describeActivityQueue() {
    return client.call(
        WorkflowServiceGrpc.getDescribeTaskQueueMethod(),
        DescribeTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY)
            .setReportStats(true)
            .build());
  }

  /**
   * Connects {@code worker} to the only partition's leader, and {@code remoteWorker} to the
   * returned node.
   */
  static SimulatedNode connectToLeaderAndFollower(
      Scenario scenario, ManualWorker worker, ManualWorker remoteWorker) {
    scenario.runFor(Duration.ofSeconds(10));
    SimulatedNode follower = null;
    for (SimulatedNode node : scenario.getNodes()) {
      boolean isLeader =
          node.findNode().getReplicaHost().getStatuses().stream()
              .anyMatch(
                  status ->
                      status.group().kind() == GroupKind.PARTITION
                          && node.getNodeId().equals(status.leader()));
      if (isLeader) {
        worker.getClient().getChannel().moveToSite(node.getDirectAddress());
      } else {
        follower = node;
      }
    }
    remoteWorker.getClient().getChannel().moveToSite(follower.getDirectAddress());
    return follower;
  }
}
