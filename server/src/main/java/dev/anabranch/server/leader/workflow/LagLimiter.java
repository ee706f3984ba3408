package dev.anabranch.server.leader.workflow;

import dev.anabranch.server.leader.matching.TaskBacklog;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.Failures;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a partition within its namespace's maximum replication lag. As the lag approaches that, it
 * refuses starts, then signals, and then starts no task. Confined to the partition's loop. See
 * journal/replication-lag-limit.md.
 */
final class LagLimiter {
  // Shares of the maximum. Tasks resume before signals do, so admitted work goes first. The upper
  // half is a reserve: a partition loses its share of a link while another one has priority.
  private static final double MAX_START_SHARE = 0.3;
  private static final double MAX_SIGNAL_SHARE = 0.35;
  private static final double RESUME_SHARE = 0.4;
  private static final double MAX_DISPATCH_SHARE = 0.5;

  private static final Duration RESUME_CHECK_INTERVAL = Duration.ofMillis(100);

  private final Partition partition;
  private final TaskBacklog backlog;
  private final Set<String> heldNamespaceIds = new HashSet<>();

  LagLimiter(Partition partition, TaskBacklog backlog) {
    this.partition = partition;
    this.backlog = backlog;
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if a start, or otherwise a signal, is to be refused. */
  void checkNewWork(String namespaceId, boolean isStart) {
    double share = getLagShare(namespaceId);
    if (share > (isStart ? MAX_START_SHARE : MAX_SIGNAL_SHARE)) {
      throw Failures.createOverloadError(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
          "%s are refused while the expected replication lag is %d%% of the namespace's max-replication-lag."
              .formatted(isStart ? "Starts" : "Signals", Math.round(100 * share)));
    }
  }

  /** Returns whether no task may start. The backlog then offers the tasks again in due course. */
  boolean holdsTasks(String namespaceId) {
    if (getLagShare(namespaceId) > MAX_DISPATCH_SHARE && heldNamespaceIds.add(namespaceId)) {
      scheduleResumeCheck(namespaceId);
    }
    return heldNamespaceIds.contains(namespaceId);
  }

  private void scheduleResumeCheck(String namespaceId) {
    partition
        .getSession()
        .getLoop()
        .schedule(RESUME_CHECK_INTERVAL, () -> resumeIfPossible(namespaceId));
  }

  private void resumeIfPossible(String namespaceId) {
    if (partition.getWriteLease().isWritable(namespaceId)
        && getLagShare(namespaceId) > RESUME_SHARE) {
      scheduleResumeCheck(namespaceId);
    } else {
      heldNamespaceIds.remove(namespaceId);
      backlog.reloadNamespace(namespaceId);
    }
  }

  private double getLagShare(String namespaceId) {
    return partition.getConfirmations().getShareOfMaxLag(namespaceId);
  }
}
