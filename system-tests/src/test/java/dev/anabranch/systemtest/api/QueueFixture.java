package dev.anabranch.systemtest.api;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.RateLimit;
import io.temporal.api.taskqueue.v1.TaskQueueConfig;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A backlog of activities with fairness keys, and a worker that the test drives. */
abstract class QueueFixture {
  final Scenario scenario;
  final ManualWorker worker;
  private int workflowCount;

  QueueFixture(ScenarioOptions options) {
    scenario = Scenario.start(options);
    worker = new ManualWorker(scenario, "east", "worker");
  }

  static Command.Builder createActivity(int index, String fairnessKey, float weight) {
    Command.Builder command = ManualWorker.createActivity("step-" + index, 0).toBuilder();
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .getPriorityBuilder()
        .setFairnessKey(fairnessKey)
        .setFairnessWeight(weight);
    return command;
  }

  void scheduleWorkflow(int activityCount, IntFunction<Command.Builder> activities) {
    worker.scheduleActivities(
        "workflow-" + workflowCount++,
        IntStream.range(0, activityCount)
            .mapToObj(index -> activities.apply(index).build())
            .toList());
  }

  void scheduleActivities(String fairnessKey, float weight, int workflowCount, int activityCount) {
    for (int workflow = 0; workflow < workflowCount; workflow++) {
      scheduleWorkflow(activityCount, index -> createActivity(index, fairnessKey, weight));
    }
  }

  static String getKey(PollActivityTaskQueueResponse task) {
    return task.getPriority().getFairnessKey();
  }

  List<String> pollKeys(int count) {
    return Stream.generate(worker::pollActivity).limit(count).map(QueueFixture::getKey).toList();
  }

  static UpdateTaskQueueConfigRequest.Builder createUpdate() {
    return UpdateTaskQueueConfigRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setTaskQueue(RequestFactory.TASK_QUEUE.getName())
        .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);
  }

  static UpdateTaskQueueConfigRequest.RateLimitUpdate.Builder createRate(float rate) {
    return UpdateTaskQueueConfigRequest.RateLimitUpdate.newBuilder()
        .setRateLimit(RateLimit.newBuilder().setRequestsPerSecond(rate));
  }

  TaskQueueConfig updateConfig(UpdateTaskQueueConfigRequest.Builder update) {
    var response =
        worker
            .getClient()
            .call(WorkflowServiceGrpc.getUpdateTaskQueueConfigMethod(), update.build());
    scenario.runFor(Duration.ofSeconds(1));
    return response.getConfig();
  }

  /** Keeps {@code pollerCount} polls open, and passes each task to {@code handler}. */
  void startPollers(
      ManualWorker poller, int pollerCount, Consumer<PollActivityTaskQueueResponse> handler) {
    for (int index = 0; index < pollerCount; index++) {
      Runnable nextPoll = () -> startPollers(poller, 1, handler);
      scenario
          .getScheduler()
          .handleOutcome(
              poller.startActivityPoll(),
              task -> {
                if (!task.getTaskToken().isEmpty()) {
                  handler.accept(task);
                }
                nextPoll.run();
              },
              _ -> scenario.getScheduler().schedule(Duration.ofMillis(100), nextPoll));
    }
  }
}
