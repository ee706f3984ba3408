package dev.anabranch.systemtest.console;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.UpdateTaskQueueRequest;
import dev.anabranch.server.config.ConfigFile;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import io.temporal.client.WorkflowOptions;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code src/test/console/queues.test.js} against a site with a paused run and two task
 * queues.
 */
@Tag("external")
final class QueueConsoleIT {
  private static final TaskQueue QUEUE = TaskQueue.newBuilder().setName("bookings").build();

  @Test
  void showsTaskQueuesAndTheStatusOfARun(@TempDir Path directory) throws Exception {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(1, 1)
            .setPartitionCount(2)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    try (LocalCluster cluster =
            LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
        SiteClient site = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      startWorkflow(site, "idle", "<b>idle</b>");
      startWorkflow(site, "booking", QUEUE.getName());
      var limit = UpdateTaskQueueRequest.newBuilder().setNamespace(LocalCluster.NAMESPACE);
      limit
          .getUpdateBuilder()
          .setTaskQueue(QUEUE.getName())
          .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);
      limit.getKeyConcurrencyBuilder().setSetDefault(20);
      site.getAdminService().updateTaskQueue(limit.build());
      failActivity(site.getWorkflowService());
      site.getWorkflowService()
          .pauseWorkflowExecution(
              PauseWorkflowExecutionRequest.newBuilder()
                  .setNamespace(LocalCluster.NAMESPACE)
                  .setWorkflowId("booking")
                  .setReason("carrier outage")
                  .build());
      NodeConfig config =
          ConfigFile.readConfig(
              cluster.getDataDirectory("east-1").resolveSibling("node.yaml"), Map.of());

      BrowserTests.runTestFile(
          "queues.test.js", Map.of("CONSOLE_URL", "http://" + config.listen().http() + "/"));
    }
  }

  private static void startWorkflow(SiteClient site, String workflowId, String queueName) {
    WorkflowOptions options =
        WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue(queueName).build();
    site.getWorkflowClient().newUntypedWorkflowStub("Booking", options).start();
  }

  private static void failActivity(WorkflowServiceBlockingStub service) {
    var task =
        service.pollWorkflowTaskQueue(
            PollWorkflowTaskQueueRequest.newBuilder()
                .setNamespace(LocalCluster.NAMESPACE)
                .setTaskQueue(QUEUE)
                .build());
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("book")
        .setActivityType(ActivityType.newBuilder().setName("Book"))
        .setTaskQueue(QUEUE)
        .setStartToCloseTimeout(Durations.fromMinutes(1));
    service.respondWorkflowTaskCompleted(completion.build());
    var activity =
        service.pollActivityTaskQueue(
            PollActivityTaskQueueRequest.newBuilder()
                .setNamespace(LocalCluster.NAMESPACE)
                .setTaskQueue(QUEUE)
                .build());
    service.respondActivityTaskFailed(
        RespondActivityTaskFailedRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setTaskToken(activity.getTaskToken())
            .setFailure(Failure.newBuilder().setMessage("no capacity"))
            .build());
  }
}
