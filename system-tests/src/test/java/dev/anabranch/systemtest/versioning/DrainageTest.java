package dev.anabranch.systemtest.versioning;

import static io.temporal.api.enums.v1.VersionDrainageStatus.VERSION_DRAINAGE_STATUS_DRAINED;
import static io.temporal.api.enums.v1.VersionDrainageStatus.VERSION_DRAINAGE_STATUS_DRAINING;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.VersioningFixture;
import io.temporal.api.deployment.v1.WorkerDeploymentOptions;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.enums.v1.VersionDrainageStatus;
import io.temporal.api.enums.v1.WorkerVersioningMode;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last workflow of a version starts an abandoned child, and completes. */
class DrainageTest extends VersioningFixture {
  private static final WorkerDeploymentOptions OLD_VERSION =
      WorkerDeploymentOptions.newBuilder()
          .setDeploymentName(REQUESTS.deploymentName())
          .setBuildId("1")
          .setWorkerVersioningMode(WorkerVersioningMode.WORKER_VERSIONING_MODE_VERSIONED)
          .build();

  DrainageTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(3));
  }

  @BeforeEach
  void startPinnedWorkflow() {
    var worker = startWorker(east, "1", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("1");
    startWorkflow(WORKFLOW_ID);
    worker.kill();
    setCurrentVersion("2");
    scenario.runFor(Duration.ofSeconds(190));
    sendSignal(east, "release");
  }

  @Test
  void versionIsUsedUntilItsLastChildHasStartedAndClosed() {
    NetworkFault hold = east.holdReplication();
    completeWorkflowWithChild("child");
    assertThat(getDrainageStatus(describeDeployment())).isEqualTo(VERSION_DRAINAGE_STATUS_DRAINING);

    hold.heal();
    completeWorkflowWithChild("");
    scenario.runFor(Duration.ofSeconds(2));
    assertThat(getDrainageStatus(describeDeployment())).isEqualTo(VERSION_DRAINAGE_STATUS_DRAINED);
  }

  /** A forced failover would make the run open again. */
  @Test
  void versionIsUsedUntilItsLastCloseIsConfirmed() {
    NetworkFault hold = east.holdReplication();
    completeWorkflowWithChild("");
    assertThat(getDrainageStatus(describeDeployment())).isEqualTo(VERSION_DRAINAGE_STATUS_DRAINING);

    hold.heal();
    scenario.runFor(Duration.ofSeconds(2));
    assertThat(getDrainageStatus(describeDeployment())).isEqualTo(VERSION_DRAINAGE_STATUS_DRAINED);
  }

  @Test
  void versionStaysDrainedWhileOtherWritesAreUnconfirmed() {
    completeWorkflowWithChild("");
    assertThat(getDrainageStatus(describeDeployment())).isEqualTo(VERSION_DRAINAGE_STATUS_DRAINED);

    east.holdReplication();
    east.getClient().startWorkflow("other");

    assertThat(getDrainageStatus(describeDeployment())).isEqualTo(VERSION_DRAINAGE_STATUS_DRAINED);
  }

  @Test
  void versionIsUsedIfItPassesToAPartitionThatHasAlreadyAnswered() {
    for (int index = 0; index < 9; index++) {
      var slowNode = east.getNodes().get(index % 3).getNodeId();
      NetworkFault hold =
          scenario
              .getNetwork()
              .holdFrames(Route.matchOneWay("west", "east").and(Route.matchNode(slowNode)));
      var description =
          west.getClient()
              .getChannel()
              .call(
                  WorkflowServiceGrpc.getDescribeWorkerDeploymentMethod(),
                  REQUESTS.createDescribe(),
                  Duration.ofSeconds(10));
      scenario.runFor(Duration.ofMillis(500));
      completeWorkflowWithChild("child-" + index);
      scenario.runFor(Duration.ofSeconds(1));
      hold.heal();

      assertThat(getDrainageStatus(scenario.getScheduler().awaitResult(description)))
          .isEqualTo(VERSION_DRAINAGE_STATUS_DRAINING);
    }
  }

  /** Completes the workflow of the next task. It starts no child if {@code childId} is empty. */
  private void completeWorkflowWithChild(String childId) {
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .setDeploymentOptions(OLD_VERSION);
    var task =
        east.getClient().call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll.build());
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .setDeploymentOptions(OLD_VERSION)
            .setVersioningBehavior(VERSIONING_BEHAVIOR_PINNED);
    if (!childId.isEmpty()) {
      completion
          .addCommandsBuilder()
          .setCommandType(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION)
          .getStartChildWorkflowExecutionCommandAttributesBuilder()
          .setWorkflowId(childId)
          .setWorkflowType(task.getWorkflowType())
          .setParentClosePolicy(ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON);
    }
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
        .getCompleteWorkflowExecutionCommandAttributesBuilder();
    east.getClient()
        .call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
  }

  private static VersionDrainageStatus getDrainageStatus(
      DescribeWorkerDeploymentResponse description) {
    return description
        .getWorkerDeploymentInfo()
        .getVersionSummariesList()
        .getLast()
        .getDrainageInfo()
        .getStatus();
  }
}
