package dev.anabranch.testkit.check.scenario;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The activities of a storm's workflows. A step's name is its input, and is unique in its workflow.
 * Thread-safe.
 */
final class StormSteps {
  private static final TaskQueue TASK_QUEUE = TaskQueue.newBuilder().setName("storm").build();

  private record Step(String workflowId, String name) {}

  private final Map<String, List<String>> unscheduledNames = new HashMap<>();
  private final Map<Step, CompletableFuture<Void>> starts = new ConcurrentHashMap<>();
  private final Multiset<Step> completions = ConcurrentHashMultiset.create();

  /** The workflow's next task schedules the step. Completes when a worker receives it. */
  CompletableFuture<Void> addStep(String workflowId, String name) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    starts.put(new Step(workflowId, name), start);
    addNames(workflowId, List.of(name));
    return start;
  }

  /** Returns how many results of the steps called {@code name} the sites have acknowledged. */
  int countCompletions(String name) {
    return (int) completions.stream().filter(step -> step.name().equals(name)).count();
  }

  /** Adds the workflow's steps to {@code completion}, and sends it. */
  void completeWorkflowTask(
      SiteClient client,
      String workflowId,
      RespondWorkflowTaskCompletedRequest.Builder completion) {
    List<String> names = removeNames(workflowId);
    for (String name : names) {
      var activity =
          completion
              .addCommandsBuilder()
              .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
              .getScheduleActivityTaskCommandAttributesBuilder()
              .setActivityId(name)
              .setTaskQueue(TASK_QUEUE)
              .setStartToCloseTimeout(Durations.fromMinutes(1));
      activity.getActivityTypeBuilder().setName("step");
      activity.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFromUtf8(name));
    }
    try {
      client.getWorkflowService().respondWorkflowTaskCompleted(completion.build());
    } catch (StatusRuntimeException failure) {
      // After any other failure, the commands can have taken effect.
      if (failure.getStatus().getCode() == Status.Code.NOT_FOUND) {
        addNames(workflowId, names);
      }
      throw failure;
    }
  }

  /** Polls once, and completes the activity that it receives. */
  void runNextStep(SiteClient client) {
    PollActivityTaskQueueResponse task =
        client
            .getWorkflowService()
            .pollActivityTaskQueue(
                PollActivityTaskQueueRequest.newBuilder()
                    .setNamespace(client.getNamespace())
                    .setTaskQueue(TASK_QUEUE)
                    .build());
    if (task.getTaskToken().isEmpty()) {
      return;
    }
    Step step = new Step(task.getWorkflowExecution().getWorkflowId(), task.getActivityId());
    CompletableFuture<Void> start = starts.remove(step);
    if (start != null) {
      start.complete(null);
    }
    client
        .getWorkflowService()
        .respondActivityTaskCompleted(
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(client.getNamespace())
                .setTaskToken(task.getTaskToken())
                .build());
    completions.add(step);
  }

  private synchronized void addNames(String workflowId, List<String> names) {
    unscheduledNames.computeIfAbsent(workflowId, _ -> new ArrayList<>()).addAll(names);
  }

  private synchronized List<String> removeNames(String workflowId) {
    List<String> names = unscheduledNames.remove(workflowId);
    return names == null ? List.of() : names;
  }
}
