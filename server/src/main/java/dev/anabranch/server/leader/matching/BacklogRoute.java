package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.versioning.QueueRouting;
import dev.anabranch.protocol.versioning.TaskRouting;
import java.util.List;

/**
 * The rows of {@code source} and {@code fairnessKey} that are offered to the polls of {@code
 * target}. Each route has its own window, so a version without workers does not hold up the queue's
 * other versions, nor one fairness key the others.
 *
 * @param source names the rows. Its version is a run's directive, so no row changes with the
 *     routing.
 */
record BacklogRoute(QueueKey source, QueueKey target, String fairnessKey) {
  static BacklogRoute forRow(TaskRouting routing, BacklogRow row) {
    String versionId = row.isSticky() ? VersionIds.UNVERSIONED : row.selectTarget(routing);
    return new BacklogRoute(
        row.queue(), row.queue().withVersion(versionId), row.hint().getFairnessKey());
  }

  /** Returns every route that the rows in the queue of {@code firstRow} can have. */
  static List<BacklogRoute> listRoutes(TaskRouting routing, BacklogRow firstRow) {
    if (firstRow.isSticky()) {
      return List.of(forRow(routing, firstRow));
    }
    QueueKey source = firstRow.queue();
    QueueRouting queueRouting =
        VersionRouter.getQueueRouting(routing, source.getType(), source.name());
    return VersionRouter.listTargets(queueRouting, source.versionId()).stream()
        .map(
            versionId ->
                new BacklogRoute(
                    source, source.withVersion(versionId), firstRow.hint().getFairnessKey()))
        .toList();
  }

  KeyBuilder startKey() {
    return BacklogRow.startLaneKey(source, fairnessKey);
  }
}
