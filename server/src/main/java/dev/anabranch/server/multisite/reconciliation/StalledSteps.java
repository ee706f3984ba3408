package dev.anabranch.server.multisite.reconciliation;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;

import com.google.common.primitives.Ints;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.ActivityTimeouts;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.reconciliation.LongAttempt;
import dev.anabranch.protocol.reconciliation.LongAttempts;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.NamespaceScan;
import dev.anabranch.server.partition.StateListener;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Counts the activity attempts that were running at the source site of a forced or automatic
 * failover, and whose timeout is still far away.
 *
 * <p>Only an attempt that is running at a flush gets a row, so that short steps cost no write. A
 * new leader lacks the attempts that started since the last flush.
 */
final class StalledSteps implements StateListener {
  private static final long LONG_TIMEOUT_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final Duration FLUSH_DELAY = Duration.ofSeconds(1);
  private static final Duration RECOUNT_INTERVAL = Duration.ofSeconds(15);
  private static final int MAX_UNFLUSHED_COUNT = 4096;

  private final WorkflowStore store;
  private final LeaderSession session;
  private final Map<WorkflowKey, List<LongAttempt>> unflushedRows = new LinkedHashMap<>();

  /** The namespaces whose count can be positive. */
  private final Set<String> candidateNamespaceIds = new TreeSet<>();

  private boolean isFlushScheduled;
  private long publishedCount;

  StalledSteps(WorkflowStore store) {
    this.store = store;
    this.session = store.getSession();
  }

  void start() {
    store.getWriteLease().addWritableListener(candidateNamespaceIds::add);
    scheduleRecount();
  }

  private void scheduleRecount() {
    session.getLoop().schedule(RECOUNT_INTERVAL, this::recountSteps);
  }

  void close() {
    publishCount(0);
  }

  @Override
  public void handleStateChange(StateChange change, KeyValueWriter writer) {
    List<LongAttempt> before = listLongAttempts(change.before());
    List<LongAttempt> after = listLongAttempts(change.after());
    if (before.equals(after)) {
      return;
    }
    boolean canHaveRow = unflushedRows.remove(change.key()) == null && !before.isEmpty();
    if (canHaveRow) {
      writeRow(change.key(), after);
    } else if (!after.isEmpty()) {
      unflushedRows.put(change.key(), after);
      scheduleFlush();
    }
  }

  private static List<LongAttempt> listLongAttempts(WorkflowState state) {
    List<LongAttempt> attempts = new ArrayList<>(0);
    for (PendingActivity activity : state.getRun().getActivitiesList()) {
      if (!Activities.isRunning(activity)) {
        continue;
      }
      long deadlineMillis = ActivityTimeouts.getDeadlineMillis(activity);
      if (deadlineMillis - activity.getStartedTimeMillis() > LONG_TIMEOUT_MILLIS
          && deadlineMillis - activity.getHeartbeatTimeMillis() > LONG_TIMEOUT_MILLIS) {
        attempts.add(
            LongAttempt.newBuilder()
                .setFailoverVersion(activity.getStartTransitionId().getFailoverVersion())
                .setDeadlineMillis(deadlineMillis)
                .build());
      }
    }
    return attempts;
  }

  private void scheduleFlush() {
    if (unflushedRows.size() >= MAX_UNFLUSHED_COUNT) {
      flushRows();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      session.getLoop().schedule(FLUSH_DELAY, this::flushRows);
    }
  }

  private void flushRows() {
    isFlushScheduled = false;
    unflushedRows.forEach(this::writeRow);
    unflushedRows.clear();
  }

  private void writeRow(WorkflowKey key, List<LongAttempt> attempts) {
    byte[] rowKey = PartitionTable.LONG_ATTEMPT.startKey(key).build();
    if (attempts.isEmpty()) {
      session.delete(rowKey);
    } else {
      candidateNamespaceIds.add(key.namespaceId());
      session.put(rowKey, LongAttempts.newBuilder().addAllAttempts(attempts).build().toByteArray());
    }
  }

  private void recountSteps() {
    List<NamespaceRecord> namespaces =
        candidateNamespaceIds.stream()
            .map(store.getContext().getDirectory()::findById)
            .filter(Objects::nonNull)
            .filter(namespace -> !listAbandonedVersions(namespace).isEmpty())
            .filter(namespace -> store.getWriteLease().isWritable(namespace.getId()))
            .toList();
    candidateNamespaceIds.clear();
    long minDeadlineMillis = store.getContext().getWallClockMillis() + LONG_TIMEOUT_MILLIS;
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        session.readBulk(
            reader ->
                namespaces.stream()
                    .collect(
                        toImmutableMultiset(
                            NamespaceRecord::getId,
                            namespace -> countSteps(reader, namespace, minDeadlineMillis)))),
        stepsByNamespace -> {
          candidateNamespaceIds.addAll(stepsByNamespace.elementSet());
          publishCount(session.isOpen() ? stepsByNamespace.size() : 0);
          scheduleRecount();
        },
        failure -> {
          Failures.reportFailure(PartitionTable.LONG_ATTEMPT, failure);
          namespaces.forEach(namespace -> candidateNamespaceIds.add(namespace.getId()));
          scheduleRecount();
        });
  }

  private static int countSteps(
      KeyValueReader reader, NamespaceRecord namespace, long minDeadlineMillis) {
    Set<Long> versions = listAbandonedVersions(namespace);
    long[] stepCount = {0};
    new NamespaceScan(reader, PartitionTable.LONG_ATTEMPT, namespace.getId())
        .scanAll(
            (_, value) ->
                stepCount[0] +=
                    StoredRows.parseRow(LongAttempts.parser(), value).getAttemptsList().stream()
                        .filter(attempt -> versions.contains(attempt.getFailoverVersion()))
                        .filter(attempt -> attempt.getDeadlineMillis() > minDeadlineMillis)
                        .count());
    return Ints.saturatedCast(stepCount[0]);
  }

  private static Set<Long> listAbandonedVersions(NamespaceRecord namespace) {
    return namespace.getFailoversList().stream()
        .filter(failover -> failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED)
        .filter(failover -> failover.getKind() != FailoverKind.FAILOVER_KIND_GRACEFUL)
        .filter(failover -> !failover.getOnlySiteRestart())
        .map(FailoverRecord::getSourceVersion)
        .collect(Collectors.toSet());
  }

  private void publishCount(long stepCount) {
    store.getContext().getMetrics().stalledSteps().addAndGet(stepCount - publishedCount);
    publishedCount = stepCount;
  }
}
