package dev.anabranch.server.namespace;

import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;

import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.versioning.QueueRouting;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import io.temporal.api.deployment.v1.RoutingConfig;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo.VersionTaskQueueInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Derives the routing of each task queue from a namespace's worker deployments. */
final class TaskRoutingBuilder {
  private final Map<VersionTaskQueueInfo, QueueRouting.Builder> queues = new LinkedHashMap<>();

  private TaskRoutingBuilder() {}

  /** A queue that is in several deployments follows the one whose routing changed last. */
  static TaskRouting buildRouting(Collection<WorkerDeploymentRecord> deployments) {
    TaskRoutingBuilder builder = new TaskRoutingBuilder();
    List<WorkerDeploymentRecord> sortedDeployments =
        deployments.stream()
            .sorted(
                Comparator.comparingLong(
                    deployment -> deployment.getInfo().getRoutingConfig().getRevisionNumber()))
            .toList();
    sortedDeployments.forEach(builder::addVersions);
    sortedDeployments.forEach(builder::addRoutes);
    TaskRouting.Builder routing = TaskRouting.newBuilder();
    builder.queues.forEach(
        (queue, queueRouting) -> {
          if (queue.getType() == TASK_QUEUE_TYPE_ACTIVITY) {
            routing.putActivityQueues(queue.getName(), queueRouting.build());
          } else {
            routing.putWorkflowQueues(queue.getName(), queueRouting.build());
          }
        });
    return routing.build();
  }

  private void addVersions(WorkerDeploymentRecord deployment) {
    List<VersionTaskQueueInfo> currentQueues =
        listQueues(
            deployment, deployment.getInfo().getRoutingConfig().getCurrentDeploymentVersion());
    for (WorkerDeploymentVersionInfo version : deployment.getVersionsList()) {
      Set<VersionTaskQueueInfo> versionQueues =
          new LinkedHashSet<>(version.getTaskQueueInfosList());
      // A worker can complete a workflow task before its first activity poll is registered. The
      // activities of that pinned run must wait for the poll, and not go to the current version.
      if (!wasActivatedWithKnownQueues(version)) {
        version.getTaskQueueInfosList().stream()
            .map(queue -> queue.toBuilder().setType(TASK_QUEUE_TYPE_ACTIVITY).build())
            .filter(currentQueues::contains)
            .forEach(versionQueues::add);
      }
      versionQueues.forEach(
          queue -> getQueue(queue).addVersionIds(WorkerDeployments.getVersionId(version)));
    }
  }

  /** Such an activation has checked for missing task queues, or was told to ignore them. */
  private static boolean wasActivatedWithKnownQueues(WorkerDeploymentVersionInfo version) {
    return version.hasFirstActivationTime()
        && !version.getFirstActivationTime().equals(version.getCreateTime());
  }

  private void addRoutes(WorkerDeploymentRecord deployment) {
    RoutingConfig config = deployment.getInfo().getRoutingConfig();
    WorkerDeploymentVersion current = config.getCurrentDeploymentVersion();
    WorkerDeploymentVersion ramping = config.getRampingDeploymentVersion();
    for (VersionTaskQueueInfo queue : listQueues(deployment, current)) {
      getQueue(queue)
          .setCurrentVersionId(VersionIds.fromVersion(current))
          .clearRampingVersionId()
          .clearRampPercentage();
    }
    // A ramp to unversioned workers applies to the queues of the current version.
    for (VersionTaskQueueInfo queue :
        listQueues(deployment, config.hasRampingDeploymentVersion() ? ramping : current)) {
      getQueue(queue)
          .setRampingVersionId(VersionIds.fromVersion(ramping))
          .setRampPercentage(config.getRampingVersionPercentage());
    }
  }

  private static List<VersionTaskQueueInfo> listQueues(
      WorkerDeploymentRecord deployment, WorkerDeploymentVersion version) {
    int index = WorkerDeployments.findVersionIndex(deployment, version.getBuildId());
    return index < 0 ? List.of() : deployment.getVersions(index).getTaskQueueInfosList();
  }

  private QueueRouting.Builder getQueue(VersionTaskQueueInfo queue) {
    return queues.computeIfAbsent(queue, _ -> QueueRouting.newBuilder());
  }
}
