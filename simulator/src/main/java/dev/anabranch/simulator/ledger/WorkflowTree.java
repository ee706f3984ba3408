package dev.anabranch.simulator.ledger;

import static com.google.common.base.Verify.verify;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.environment.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All transitions of one workflow ID, and each site's winning tip over time. */
public final class WorkflowTree {
  private final Set<StoredTransition> purgedHeartbeats = new LinkedHashSet<>();
  private final WorkflowKey key;
  private final int partitionIndex;
  private final NavigableMap<TransitionId, StoredTransition> transitions =
      new TreeMap<>(TransitionIds.ORDER);
  private final Set<TransitionId> reclaimedTipIds = new TreeSet<>(TransitionIds.ORDER);
  private final Map<String, List<TipChange>> tipChangesBySite = new HashMap<>();
  private final List<Absence> absences = new ArrayList<>();

  /**
   * {@code site} lacked {@code transition}, from a revert of its disks until it stored it again.
   */
  private record Absence(String site, StoredTransition transition, long startNanos, long endNanos) {
    boolean matches(String otherSite, StoredTransition otherTransition) {
      return site.equals(otherSite) && transition.equals(otherTransition);
    }
  }

  /** A site's winning tip became {@code tip}. */
  public record TipChange(StoredTransition tip, long timeNanos) {}

  /** A batch replaced a site's winning tip with a transition that does not descend from it. */
  public record BranchSwitch(
      String site, long timeNanos, StoredTransition oldTip, StoredTransition newTip) {}

  WorkflowTree(WorkflowKey key, int partitionIndex) {
    this.key = key;
    this.partitionIndex = partitionIndex;
  }

  /** Returns the heartbeats whose details any site has removed. */
  public Set<StoredTransition> getPurgedHeartbeats() {
    return purgedHeartbeats;
  }

  public WorkflowKey getKey() {
    return key;
  }

  public String getWorkflowId() {
    return key.workflowId();
  }

  public int getPartitionIndex() {
    return partitionIndex;
  }

  /** Returns the transitions of all sites, in ascending order. */
  public Collection<StoredTransition> getTransitions() {
    return transitions.values();
  }

  public @Nullable StoredTransition findTransition(TransitionId id) {
    return transitions.get(id);
  }

  /** Returns the highest transition that any site has stored. */
  public StoredTransition getWinningTip() {
    return transitions.lastEntry().getValue();
  }

  public List<StoredTransition> getLosingTransitions() {
    List<StoredTransition> losers = new ArrayList<>(transitions.values());
    losers.removeAll(new HashSet<>(getWinningTip().getBranch()));
    return losers;
  }

  /** Returns the IDs of the inputs that only losing branches have. */
  public Set<String> getPendingInputIds() {
    List<StoredTransition> winners = getWinningTip().getBranch();
    Set<TransitionId> winningIds =
        winners.stream().map(StoredTransition::getId).collect(Collectors.toSet());
    // A losing branch can record the loss of a reset that has won since. A reset has no receipt.
    Set<String> inputIds =
        collectInputIds(getLosingTransitions(), input -> !winningIds.contains(input.getOriginId()));
    inputIds.removeAll(collectInputIds(winners, _ -> true));
    // The winning retry of a lost operation has no receipt either.
    winners.stream()
        .flatMap(transition -> transition.getRecords().stream())
        .flatMap(WorkflowTree::listOperationIds)
        .forEach(inputIds::remove);
    return inputIds;
  }

  /**
   * Returns the input IDs under which a rollback lists the operation that {@code record} applies.
   */
  private static Stream<String> listOperationIds(TransitionRecord record) {
    if (record.hasRunStarted()) {
      String requestId = record.getRunStarted().getRequestId();
      return Stream.of(
          record.getRunStarted().getBaseRunId().isEmpty()
              ? InputIds.forLostStart(requestId)
              : InputIds.forLostReset(requestId));
    }
    return record.hasRunDeleted()
        ? Stream.of(InputIds.forDeletion(record.getRunDeleted().getRunId()))
        : InputIds.findPauseId(record.getCall().getCallId()).stream();
  }

  public @Nullable StoredTransition findTip(String site) {
    List<TipChange> changes = getTipChanges(site);
    return changes.isEmpty() ? null : changes.getLast().tip();
  }

  /** Returns every transition that was the tip at {@code site} since {@code startNanos}. */
  public List<StoredTransition> getTipsSince(String site, long startNanos) {
    List<StoredTransition> tips = new ArrayList<>();
    for (TipChange change : getTipChanges(site).reversed()) {
      tips.add(change.tip());
      if (change.timeNanos() < startNanos) {
        break;
      }
    }
    return tips.reversed();
  }

  public List<BranchSwitch> getBranchSwitches(String site) {
    List<BranchSwitch> switches = new ArrayList<>();
    SortedMap<Long, StoredTransition> tipsByBatch = new TreeMap<>();
    getTipChanges(site).forEach(change -> tipsByBatch.put(change.timeNanos(), change.tip()));
    StoredTransition oldTip = null;
    for (Map.Entry<Long, StoredTransition> batch : tipsByBatch.entrySet()) {
      StoredTransition newTip = batch.getValue();
      while (oldTip != null && wasAbsent(site, oldTip, batch.getKey())) {
        oldTip = oldTip.findParent();
      }
      if (oldTip != null && !newTip.descendsFrom(oldTip)) {
        switches.add(new BranchSwitch(site, batch.getKey(), oldTip, newTip));
      }
      oldTip = newTip;
    }
    return switches;
  }

  /** Returns one line for each transition. */
  public String formatTree() {
    return transitions.values().stream()
        .map(stored -> Scheduler.formatTime(stored.getCommitNanos()) + " " + stored.formatRecords())
        .collect(Collectors.joining("\n"));
  }

  /**
   * Returns whether some site has reclaimed the tree that ended at {@code id}, and reused its ID.
   */
  public boolean isReclaimedTip(TransitionId id) {
    return reclaimedTipIds.contains(id);
  }

  /** Returns {@code row} as it would be if no site reclaimed a tombstone. */
  Transition restoreParent(Transition row) {
    if (!row.hasGcWatermarkId()) {
      return row;
    }
    Transition.Builder restored = row.toBuilder().clearGcWatermarkId();
    Map.Entry<TransitionId, StoredTransition> tombstone =
        transitions.floorEntry(row.getGcWatermarkId());
    if (tombstone != null) {
      StoredTransition tip = tombstone.getValue();
      verify(
          tip.getDeletedRunIds().containsAll(tip.getRuns().keySet()),
          "%s is reclaimed with a run that is not deleted",
          tip);
      reclaimedTipIds.add(tip.getId());
      if (!row.hasParentId()) {
        restored.setParentId(tip.getId());
      }
    }
    return restored.build();
  }

  void addTransition(StoredTransition transition) {
    transitions.put(transition.getId(), transition);
  }

  void updateTip(String site, StoredTransition candidate, long nowNanos) {
    StoredTransition tip = findTip(site);
    if (tip == null || candidate.outranks(tip)) {
      tipChangesBySite
          .computeIfAbsent(site, _ -> new ArrayList<>())
          .add(new TipChange(candidate, nowNanos));
    }
  }

  /** Records that the disks of {@code site} are replaced with copies from {@code copyNanos}. */
  public void recordRevert(String site, long copyNanos, long nowNanos) {
    for (StoredTransition transition : transitions.values()) {
      if (transition.isStoredAt(site) && !transition.wasStoredBefore(site, copyNanos)) {
        absences.add(new Absence(site, transition, nowNanos, Long.MAX_VALUE));
      }
    }
  }

  void endAbsence(String site, StoredTransition transition, long nowNanos) {
    absences.replaceAll(
        absence ->
            absence.matches(site, transition) && absence.endNanos() > nowNanos
                ? new Absence(site, transition, absence.startNanos(), nowNanos)
                : absence);
  }

  /** Returns whether {@code site} lacked {@code transition} before its batch at {@code nanos}. */
  private boolean wasAbsent(String site, StoredTransition transition, long nanos) {
    return absences.stream()
        .filter(absence -> absence.matches(site, transition))
        .anyMatch(absence -> absence.startNanos() < nanos && nanos <= absence.endNanos());
  }

  private static Set<String> collectInputIds(
      List<StoredTransition> transitions, Predicate<InputReceipt> filter) {
    return transitions.stream()
        .flatMap(transition -> transition.getRecords().stream())
        .filter(TransitionRecord::hasInput)
        .map(TransitionRecord::getInput)
        .filter(filter)
        .map(InputReceipt::getInputId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private List<TipChange> getTipChanges(String site) {
    return tipChangesBySite.getOrDefault(site, List.of());
  }
}
