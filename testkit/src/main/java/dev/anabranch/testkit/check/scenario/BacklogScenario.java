package dev.anabranch.testkit.check.scenario;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.PeriodicTasks;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.StatusRuntimeException;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * Lets workers return to a queue of waiting activities, while the workflows of another queue get
 * 300 signals per second. The check fails if a signal fails, which is not retried.
 *
 * @param pollerCount the activities that the workers run at once
 */
public record BacklogScenario(int activityCount, int pollerCount) implements Scenario {
  private static final TaskQueue BACKLOG_QUEUE = TaskQueue.newBuilder().setName("backlog").build();
  private static final TaskQueue SIGNAL_QUEUE = TaskQueue.newBuilder().setName("signaled").build();
  private static final int ACTIVITIES_PER_WORKFLOW = 100;
  private static final int SIGNALED_WORKFLOW_COUNT = 200;
  private static final int CONCURRENCY = 8;
  private static final Duration SIGNAL_INTERVAL = Duration.ofSeconds(1).dividedBy(300);
  private static final Duration STEADY_TIME = Duration.ofSeconds(10);

  @Override
  public String getName() {
    return "backlog";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options.addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    var client = new Client(run, run.waitForActiveSite(), run.getDeployment().namespace());
    int workflowCount = Math.ceilDiv(activityCount, ACTIVITIES_PER_WORKFLOW);
    Parallel.runForRange(
        SIGNALED_WORKFLOW_COUNT, CONCURRENCY, index -> client.startWorkflow(SIGNAL_QUEUE, index));
    Parallel.runForRange(
        workflowCount, CONCURRENCY, index -> client.startWorkflow(BACKLOG_QUEUE, index));
    Parallel.runForRange(workflowCount, CONCURRENCY, _ -> client.scheduleActivities());
    client.sendSignalsDuring("during the warm-up", () -> Polling.sleepFor(STEADY_TIME));
    client.sendSignalsDuring("before the workers return", () -> Polling.sleepFor(STEADY_TIME));
    long startNanos = System.nanoTime();
    int taskCount = workflowCount * ACTIVITIES_PER_WORKFLOW;
    long failureCount =
        client.sendSignalsDuring(
            "beside the backlog",
            () -> Parallel.runForRange(taskCount, pollerCount, _ -> client.runActivity()));
    run.addMeasurement(
        "backlog drained at", taskCount * 1e9 / (System.nanoTime() - startNanos), "activities/s");
    if (failureCount > 0) {
      run.addError(failureCount + " signals of another task queue failed beside the backlog");
    }
  }

  private record Client(CheckRun run, String site, String namespace) {
    void startWorkflow(TaskQueue queue, int index) {
      var request =
          StartWorkflowExecutionRequest.newBuilder()
              .setNamespace(namespace)
              .setWorkflowId(queue.getName() + index)
              .setRequestId(UUID.randomUUID().toString())
              .setTaskQueue(queue);
      request.getWorkflowTypeBuilder().setName("Backlog");
      callWithRetries(service -> service.startWorkflowExecution(request.build()));
    }

    void scheduleActivities() {
      var poll =
          PollWorkflowTaskQueueRequest.newBuilder()
              .setNamespace(namespace)
              .setTaskQueue(BACKLOG_QUEUE)
              .build();
      var completion =
          RespondWorkflowTaskCompletedRequest.newBuilder()
              .setNamespace(namespace)
              .setTaskToken(
                  callWithRetries(service -> service.pollWorkflowTaskQueue(poll)).getTaskToken());
      for (int index = 0; index < ACTIVITIES_PER_WORKFLOW; index++) {
        completion
            .addCommandsBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
            .getScheduleActivityTaskCommandAttributesBuilder()
            .setActivityId("activity-" + index)
            .setTaskQueue(BACKLOG_QUEUE)
            .setStartToCloseTimeout(Durations.fromMinutes(10))
            .getActivityTypeBuilder()
            .setName("Backlog");
      }
      callWithRetries(service -> service.respondWorkflowTaskCompleted(completion.build()));
    }

    void runActivity() {
      var poll =
          PollActivityTaskQueueRequest.newBuilder()
              .setNamespace(namespace)
              .setTaskQueue(BACKLOG_QUEUE)
              .build();
      var completion =
          RespondActivityTaskCompletedRequest.newBuilder()
              .setNamespace(namespace)
              .setTaskToken(
                  callWithRetries(service -> service.pollActivityTaskQueue(poll)).getTaskToken());
      callWithRetries(service -> service.respondActivityTaskCompleted(completion.build()));
    }

    /** Returns the number of failed signals. */
    @CanIgnoreReturnValue
    long sendSignalsDuring(String phase, CheckRun.Action action) throws IOException {
      Histogram micros = new SynchronizedHistogram(3);
      LongAdder failureCount = new LongAdder();
      try (var calls = Executors.newVirtualThreadPerTaskExecutor();
          var scheduler = Executors.newSingleThreadScheduledExecutor()) {
        PeriodicTasks.scheduleTask(
            scheduler,
            SIGNAL_INTERVAL,
            () -> calls.execute(() -> sendSignal(micros, failureCount)));
        action.run();
      }
      run.addMeasurement(
          "signal p99 " + phase, LatencySummary.summarizeMicros(micros).p99Millis(), "ms");
      run.addCount("accepted signals " + phase, micros.getTotalCount());
      run.addCount("failed signals " + phase, failureCount.sum());
      return failureCount.sum();
    }

    private void sendSignal(Histogram micros, LongAdder failureCount) {
      var request =
          SignalWorkflowExecutionRequest.newBuilder()
              .setNamespace(namespace)
              .setSignalName("signal");
      request
          .getWorkflowExecutionBuilder()
          .setWorkflowId(
              SIGNAL_QUEUE.getName()
                  + ThreadLocalRandom.current().nextInt(SIGNALED_WORKFLOW_COUNT));
      long startNanos = System.nanoTime();
      try {
        run.getClients()
            .pickClient(site)
            .getWorkflowService()
            .signalWorkflowExecution(request.build());
        micros.recordValue((System.nanoTime() - startNanos) / 1_000);
      } catch (StatusRuntimeException _) {
        failureCount.increment();
      }
    }

    @CanIgnoreReturnValue
    private <R> R callWithRetries(Function<WorkflowServiceBlockingStub, R> call) {
      return run.getClients().callSite(site, client -> call.apply(client.getWorkflowService()));
    }
  }
}
