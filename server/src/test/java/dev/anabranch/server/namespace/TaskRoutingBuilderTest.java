package dev.anabranch.server.namespace;

import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import io.temporal.api.deployment.v1.RoutingConfig;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo;
import io.temporal.api.enums.v1.TaskQueueType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Version v1 polls for both kinds of task, and v2 for workflow tasks only. */
class TaskRoutingBuilderTest {
  private static final String QUEUE = "shipments";

  private final WorkerDeploymentRecord.Builder shipping = WorkerDeploymentRecord.newBuilder();
  private final WorkerDeploymentRecord.Builder steps = WorkerDeploymentRecord.newBuilder();
  private final WorkerDeploymentVersionInfo.Builder v1 =
      addVersion(shipping, "shipping:v1", TASK_QUEUE_TYPE_WORKFLOW, TASK_QUEUE_TYPE_ACTIVITY);
  private final WorkerDeploymentVersionInfo.Builder v2 =
      addVersion(shipping, "shipping:v2", TASK_QUEUE_TYPE_WORKFLOW);

  @Test
  void activityOfTheCurrentVersionGoesToTheDeploymentThatTookItsQueue() {
    setCurrentVersion(shipping, v2);
    setCurrentVersion(steps, addVersion(steps, "steps:a1", TASK_QUEUE_TYPE_ACTIVITY));

    assertThat(selectActivityTarget()).isEqualTo("steps:a1");
  }

  @Test
  void activityOfTheCurrentVersionGoesToUnversionedWorkers() {
    setCurrentVersion(shipping, v2);

    assertThat(selectActivityTarget()).isEqualTo(VersionIds.UNVERSIONED);
  }

  @Test
  void activityOfAVersionThatWasActivatedWithoutTheQueueGoesToTheCurrentVersion() {
    setCurrentVersion(shipping, v1);
    v2.setFirstActivationTime(Timestamps.fromSeconds(2));

    assertThat(selectActivityTarget()).isEqualTo("shipping:v1");
  }

  @Test
  void activityOfANewVersionWaitsForItsFirstActivityPoll() {
    setCurrentVersion(shipping, v1);
    assertThat(selectActivityTarget()).isEqualTo("shipping:v2");

    v2.setFirstActivationTime(v2.getCreateTime());
    assertThat(selectActivityTarget()).isEqualTo("shipping:v2");
  }

  @Test
  void laterRampChangeOfTheFormerDeploymentLeavesTheQueueWithTheNewOne() {
    setCurrentVersion(shipping, v1);
    setCurrentVersion(steps, addVersion(steps, "steps:a1", TASK_QUEUE_TYPE_ACTIVITY));
    getConfig(steps).setCurrentVersionChangedTime(Timestamps.fromSeconds(3)).setRevisionNumber(3);
    getConfig(shipping)
        .setRampingVersionPercentageChangedTime(Timestamps.fromSeconds(4))
        .setRevisionNumber(4);
    v2.setFirstActivationTime(Timestamps.fromSeconds(2));

    assertThat(selectActivityTarget()).isEqualTo("steps:a1");
  }

  @Test
  void laterCurrentVersionOfTheFormerDeploymentKeepsTheRampToTheNewOne() {
    setCurrentVersion(shipping, v1);
    getConfig(steps)
        .setRampingDeploymentVersion(
            addVersion(steps, "steps:a1", TASK_QUEUE_TYPE_ACTIVITY).getDeploymentVersion())
        .setRampingVersionPercentage(100)
        .setRevisionNumber(3);
    getConfig(shipping)
        .setCurrentVersionChangedTime(Timestamps.fromSeconds(4))
        .setRevisionNumber(4);
    v2.setFirstActivationTime(Timestamps.fromSeconds(2));

    assertThat(selectActivityTarget()).isEqualTo("steps:a1");
  }

  @ParameterizedTest
  @CsvSource({"true, shipping:v1", "false, steps:a1"})
  void laterCurrentVersionEndsOnlyARampOfAnEarlierRelease(
      boolean isEarlierRelease, String expectedId) {
    setCurrentVersion(shipping, v1);
    getConfig(steps)
        .setRampingDeploymentVersion(
            addVersion(steps, "steps:a1", TASK_QUEUE_TYPE_ACTIVITY).getDeploymentVersion())
        .setRampingVersionPercentage(100)
        .setRampingVersionPercentageChangedTime(Timestamps.fromSeconds(3));
    steps.setIndependentRampTimeMillis(isEarlierRelease ? 0 : 3_000);
    getConfig(shipping).setCurrentVersionChangedTime(Timestamps.fromSeconds(4));
    v2.setFirstActivationTime(Timestamps.fromSeconds(2));

    assertThat(selectActivityTarget()).isEqualTo(expectedId);
  }

  private static RoutingConfig.Builder getConfig(WorkerDeploymentRecord.Builder deployment) {
    return deployment.getInfoBuilder().getRoutingConfigBuilder();
  }

  private String selectActivityTarget() {
    return VersionRouter.selectTarget(
        TaskRoutingBuilder.buildRouting(
            List.of(shipping.build(), steps.build()), /* nowMillis= */ 2_000),
        TASK_QUEUE_TYPE_ACTIVITY,
        QUEUE,
        "shipping:v2",
        "shipment");
  }

  private static void setCurrentVersion(
      WorkerDeploymentRecord.Builder deployment, WorkerDeploymentVersionInfo.Builder version) {
    version.setFirstActivationTime(Timestamps.fromSeconds(2));
    deployment
        .getInfoBuilder()
        .getRoutingConfigBuilder()
        .setCurrentDeploymentVersion(version.getDeploymentVersion());
  }

  private static WorkerDeploymentVersionInfo.Builder addVersion(
      WorkerDeploymentRecord.Builder deployment, String versionId, TaskQueueType... types) {
    WorkerDeploymentVersionInfo.Builder version =
        deployment
            .addVersionsBuilder()
            .setDeploymentVersion(VersionIds.toVersion(versionId))
            .setCreateTime(Timestamps.fromSeconds(1));
    for (TaskQueueType type : types) {
      version.addTaskQueueInfosBuilder().setName(QUEUE).setType(type);
    }
    return version;
  }
}
