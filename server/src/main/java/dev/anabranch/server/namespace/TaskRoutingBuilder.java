package dev.anabranch.server.namespace;

import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.versioning.QueueRouting;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import io.temporal.api.deployment.v1.RoutingConfig;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo.VersionTaskQueueInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Derives the routing of each task queue from a namespace's worker deployments. */
public final class TaskRoutingBuilder {
  /** The polls of a worker that starts register all its queues within this time. */
  private static final Duration REGISTRATION_PERIOD = Duration.ofSeconds(30);

  private final Map<VersionTaskQueueInfo, QueueRouting.Builder> queues = new LinkedHashMap<>();

  private final Map<VersionTaskQueueInfo, Timestamp> currentVersionTimes = new HashMap<>();

  private TaskRoutingBuilder() {}

  /**
   * A queue that is in several deployments has the current version that was set last, and the ramp
   * that was set last.
   */
  static TaskRouting buildRouting(Collection<WorkerDeploymentRecord> deployments, long nowMillis) {
    TaskRoutingBuilder builder = new TaskRoutingBuilder();
    List<WorkerDeploymentRecord> sortedDeployments =
        deployments.stream()
            .sorted(
                Comparator.comparingLong(
                    deployment -> deployment.getInfo().getRoutingConfig().getRevisionNumber()))
            .toList();
    sortedDeployments.forEach(deployment -> builder.addVersions(deployment, nowMillis));
    sortByTime(sortedDeployments, RoutingConfig::getCurrentVersionChangedTime)
        .forEach(builder::addCurrentVersion);
    sortByTime(sortedDeployments, RoutingConfig::getRampingVersionPercentageChangedTime)
        .forEach(builder::addRamp);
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

  /** Returns whether the first poll of a further queue of {@code version} is still expected. */
  public static boolean isRegistering(
      WorkerDeploymentRecord deployment, WorkerDeploymentVersionInfo version, long nowMillis) {
    long registrationMillis =
        deployment.getRegistrationTimesMillisOrDefault(
            WorkerDeployments.getBuildId(version), Timestamps.toMillis(version.getCreateTime()));
    return nowMillis < registrationMillis + REGISTRATION_PERIOD.toMillis();
  }

  private void addVersions(WorkerDeploymentRecord deployment, long nowMillis) {
    List<VersionTaskQueueInfo> currentQueues =
        listQueues(
            deployment, deployment.getInfo().getRoutingConfig().getCurrentDeploymentVersion());
    for (WorkerDeploymentVersionInfo version : deployment.getVersionsList()) {
      Set<VersionTaskQueueInfo> versionQueues =
          new LinkedHashSet<>(version.getTaskQueueInfosList());
      // A worker can complete a workflow task before its first activity poll is registered. The
      // activities of that pinned run must wait for the poll, and not go to the current version.
      if (!wasActivatedWithKnownQueues(version) && isRegistering(deployment, version, nowMillis)) {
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

  private static Stream<WorkerDeploymentRecord> sortByTime(
      List<WorkerDeploymentRecord> deployments, Function<RoutingConfig, Timestamp> timeField) {
    return deployments.stream()
        .sorted(
            Comparator.comparing(
                deployment -> timeField.apply(deployment.getInfo().getRoutingConfig()),
                Timestamps.comparator()));
  }

  private void addCurrentVersion(WorkerDeploymentRecord deployment) {
    WorkerDeploymentVersion current =
        deployment.getInfo().getRoutingConfig().getCurrentDeploymentVersion();
    for (VersionTaskQueueInfo queue : listQueues(deployment, current)) {
      getQueue(queue).setCurrentVersionId(VersionIds.fromVersion(current));
      currentVersionTimes.put(
          queue, deployment.getInfo().getRoutingConfig().getCurrentVersionChangedTime());
    }
  }

  private void addRamp(WorkerDeploymentRecord deployment) {
    RoutingConfig config = deployment.getInfo().getRoutingConfig();
    if (!config.hasRampingDeploymentVersion() && config.getRampingVersionPercentage() == 0) {
      return;
    }
    WorkerDeploymentVersion current = config.getCurrentDeploymentVersion();
    WorkerDeploymentVersion ramping = config.getRampingDeploymentVersion();
    // A ramp to unversioned workers applies to the queues of the current version.
    for (VersionTaskQueueInfo queue :
        listQueues(deployment, config.hasRampingDeploymentVersion() ? ramping : current)) {
      if (hasEndedUnderEarlierRule(deployment, queue)) {
        continue;
      }
      getQueue(queue)
          .setRampingVersionId(VersionIds.fromVersion(ramping))
          .setRampPercentage(config.getRampingVersionPercentage());
    }
  }

  /** See {@code WorkerDeploymentRecord.independent_ramp_time_millis}. */
  private boolean hasEndedUnderEarlierRule(
      WorkerDeploymentRecord deployment, VersionTaskQueueInfo queue) {
    RoutingConfig config = deployment.getInfo().getRoutingConfig();
    Timestamp rampTime = config.getRampingVersionPercentageChangedTime();
    return Timestamps.toMillis(rampTime) != deployment.getIndependentRampTimeMillis()
        && Timestamps.compare(currentVersionTimes.getOrDefault(queue, rampTime), rampTime) > 0
        && !getQueue(queue)
            .getCurrentVersionId()
            .equals(VersionIds.fromVersion(config.getCurrentDeploymentVersion()));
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
