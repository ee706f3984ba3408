package dev.anabranch.simulator;

import com.google.common.collect.ImmutableMap;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Counts of what simulations have exercised. A zero shows that a check had nothing to check. */
public final class Coverage {
  private static final ImmutableMap<String, String> METERS_BY_NAME =
      ImmutableMap.<String, String>builder()
          .put("history.parents-missing", "anabranch.reconciliation.parents.missing")
          .put("history.runs-out-of-order", "anabranch.reconciliation.runs.early")
          .put("history.rebuilds", "anabranch.reconciliation.rebuilds")
          .put("history.purges", "anabranch.retention.purges")
          .put("history.trees-reclaimed", "anabranch.retention.trees.reclaimed")
          .put("server.packed-bytes", "anabranch.partition.packed.bytes")
          .put("server.cache-misses", "anabranch.partition.loads")
          .put("server.disk-cache-hits", "anabranch.partition.disk.cache.hits")
          .put("server.disk-cache-errors", "anabranch.partition.disk.cache.errors")
          .put("server.tasks-from-backlog", "anabranch.matching.indexed")
          .put("server.worker-evictions", "anabranch.matching.evictions")
          .put("server.tasks-released", "anabranch.matching.released")
          .put("server.snapshot-transfers", "anabranch.replication.snapshot.transfers")
          .put("state-transfers", "anabranch.consensus.transfers")
          .buildOrThrow();

  private final SortedMap<String, Long> counts = new TreeMap<>();

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public SortedMap<String, Long> getCounts() {
    return Collections.unmodifiableSortedMap(counts);
  }

  public void addCounts(Coverage other) {
    other.counts.forEach(this::addCount);
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  void countFailovers(NamespaceRecord namespace) {
    for (FailoverRecord failover : namespace.getFailoversList()) {
      String kind = formatName(failover.getKind()).replace("failover-kind-", "");
      boolean isAborted = failover.getState() == FailoverState.FAILOVER_STATE_ABORTED;
      addCount("failover." + kind + (isAborted ? "-aborted" : ""), 1);
    }
  }

  void countMeters(SimulatedSite site) {
    METERS_BY_NAME.forEach((name, meter) -> addCount(name, site.getCounterTotal(meter)));
  }

  /** Without a delete request, only retention can have deleted a run. */
  void countHistory(WorkflowTree tree, boolean hasDeleteRequest) {
    List<StoredTransition> losers = tree.getLosingTransitions();
    Set<TransitionId> parentIds =
        tree.getTransitions().stream()
            .map(transition -> transition.getTransition().getParentId())
            .collect(Collectors.toSet());
    addCount("history.transitions", tree.getTransitions().size());
    List<StoredTransition> purged = List.copyOf(tree.getPurgedHeartbeats());
    countRecords(
        "history.heartbeats-purged", purged, TransitionRecord::hasActivityHeartbeatRecorded);
    countRecords("history.update-arguments-purged", purged, TransitionRecord::hasUpdateAdmitted);
    addCount("history.transitions-rolled-back", losers.size());
    addCount("history.forks", tree.getTransitions().size() - parentIds.size());
    countRecords("history.runs-lost", losers, TransitionRecord::hasRunStarted);
    List<StoredTransition> winners = tree.getWinningTip().getBranch();
    addCount("history.failbacks", countFailbacks(tree));
    countRecords("history.runs", winners, TransitionRecord::hasRunStarted);
    countRecords(
        "history.resets", winners, record -> !record.getRunStarted().getBaseRunId().isEmpty());
    countRecords(
        "history.children",
        winners,
        record -> !record.getRunStarted().getParentMessageId().isEmpty());
    countRecords(
        "history.updates",
        winners,
        record -> record.getEvent().hasWorkflowExecutionUpdateCompletedEventAttributes());
    countRecords(
        hasDeleteRequest ? "history.runs-deleted" : "history.runs-expired",
        winners,
        TransitionRecord::hasRunDeleted);
    addCount("history.scheduled-workflows", tree.getWorkflowId().contains("-schedule-") ? 1 : 0);
    countRecords(
        "history.suspensions", winners, record -> record.getSuspensionChanged().getSuspended());
    countRecords("history.steps", winners, TransitionRecord::hasStep);
    countRecords("history.steps-salvaged", winners, record -> record.getStep().getSalvaged());
    countRecords(
        "history.failures-salvaged", winners, record -> record.getFailedStep().getSalvaged());
    countRecords("history.messages-rolled-back", losers, TransitionRecord::hasMessageEnqueued);
    countRecords(
        "history.orphans-replaced",
        winners,
        record -> record.getMessageEnqueued().getChildModeCommand().getIsReplaced());
    countRecords(
        "history.signals-of-orphans",
        winners,
        record -> !record.getInput().getOrphanStartId().isEmpty());
    countRecords(
        "history.operations-discarded",
        winners,
        record ->
            record.getInput().getDisposition() == InputDisposition.INPUT_DISPOSITION_DISCARDED);
    countRecords(
        "history.unpauses",
        winners,
        record -> record.getEvent().hasWorkflowExecutionUnpausedEventAttributes());
    countActivities(winners);
    addCount("history.ids-reused-after-expiry", hasDeleteRequest ? 0 : countReuses(winners));
    addCount("history.late-signals-delivered", countLateDeliveries(tree));
    countRecords("history.inputs", winners, TransitionRecord::hasInput);
    countRecords("history.inputs-reinjected", winners, record -> record.getInput().hasOriginId());
    countRecords(
        "history.signals-late",
        winners,
        record -> record.getInput().getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE);
  }

  private void countActivities(List<StoredTransition> winners) {
    countRecords("activities.paused", winners, record -> record.getActivityModified().hasPause());
    countRecords(
        "activities.options-changed", winners, record -> record.getActivityModified().hasOptions());
    countRecords(
        "activities.started-under-a-limit",
        winners,
        record -> record.getActivityAttemptStarted().getPermitId() != 0);
    // Only the second of two overlapping activities has a fairness key.
    countRecords(
        "activities.overlapping-with-a-key",
        winners,
        record ->
            !record
                .getEvent()
                .getActivityTaskScheduledEventAttributes()
                .getPriority()
                .getFairnessKey()
                .isEmpty());
  }

  /** Counts the runs that start after the deletion of the last run of their workflow ID. */
  private static long countReuses(List<StoredTransition> branch) {
    long reuseCount = 0;
    String lastRunId = "";
    boolean isDeleted = false;
    for (StoredTransition transition : branch) {
      for (TransitionRecord record : transition.getRecords()) {
        if (record.hasRunStarted()) {
          reuseCount += isDeleted ? 1 : 0;
          lastRunId = record.getRunStarted().getRunId();
          isDeleted = false;
        }
        isDeleted |= record.hasRunDeleted() && record.getRunDeleted().getRunId().equals(lastRunId);
      }
    }
    return reuseCount;
  }

  private static long countLateDeliveries(WorkflowTree tree) {
    return tree.getTransitions().stream()
        .filter(
            transition ->
                transition.getRecords().stream()
                    .anyMatch(record -> record.getInput().getOriginId().equals(transition.getId())))
        .count();
  }

  /** Counts the forks at which the winning branch continues with the lower version. */
  private static long countFailbacks(WorkflowTree tree) {
    List<StoredTransition> winners = tree.getWinningTip().getBranch();
    return tree.getLosingTransitions().stream()
        .filter(
            loser ->
                winners.stream()
                    .anyMatch(
                        winner ->
                            Objects.equals(winner.findParent(), loser.findParent())
                                && loser.outranks(winner)))
        .count();
  }

  private void countRecords(
      String name, List<StoredTransition> transitions, Predicate<TransitionRecord> filter) {
    addCount(
        name,
        transitions.stream()
            .flatMap(transition -> transition.getRecords().stream())
            .filter(filter)
            .count());
  }
}
