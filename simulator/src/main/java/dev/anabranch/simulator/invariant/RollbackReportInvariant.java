package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import java.util.ArrayList;
import java.util.List;

/** Each time a site abandons its winning branch, it reports a rollback that says so (R8). */
final class RollbackReportInvariant implements Invariant {
  /** Half the size at which a site begins another record for the same switch. */
  private static final int MIN_PART_BYTES = 128 << 10;

  @Override
  public void checkFinalState(FinalState state) {
    for (FinalState.SiteState site : state.sites()) {
      for (WorkflowTree tree : state.trees()) {
        List<RollbackRecord> records =
            joinParts(
                site.rollbacks().stream()
                    .filter(record -> record.getWorkflowId().equals(tree.getWorkflowId()))
                    .toList());
        for (WorkflowTree.BranchSwitch branchSwitch : tree.getBranchSwitches(site.name())) {
          verify(
              records.stream().anyMatch(record -> reportsSwitch(record, branchSwitch)),
              "%s has no complete record of its switch from %s to %s",
              site.name(),
              branchSwitch.oldTip(),
              branchSwitch.newTip());
        }
      }
    }
  }

  /** Returns one record for the consecutive records of each switch, with their total content. */
  private static List<RollbackRecord> joinParts(List<RollbackRecord> records) {
    List<RollbackRecord> joined = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      RollbackRecord record = records.get(index);
      if (index == 0 || !isNextPart(records.get(index - 1), record)) {
        joined.add(record);
        continue;
      }
      RollbackRecord earlier = joined.removeLast();
      joined.add(
          earlier.toBuilder()
              .setSequence(record.getSequence())
              .setTransitionCount(earlier.getTransitionCount() + record.getTransitionCount())
              .addAllSteps(record.getStepsList())
              .addAllInputs(record.getInputsList())
              .build());
    }
    return joined;
  }

  private static boolean isNextPart(RollbackRecord earlier, RollbackRecord later) {
    return later.getSequence() == earlier.getSequence() + 1
        && earlier.getSerializedSize() >= MIN_PART_BYTES
        && later.getKind() == earlier.getKind()
        && later.getForkId().equals(earlier.getForkId())
        && later.getLosingTipId().equals(earlier.getLosingTipId())
        && later.getWinningTipId().equals(earlier.getWinningTipId());
  }

  /** The batch of the switch can also have extended the old tip, or have switched again. */
  private static boolean reportsSwitch(
      RollbackRecord record, WorkflowTree.BranchSwitch branchSwitch) {
    WorkflowTree tree = branchSwitch.oldTip().getTree();
    StoredTransition losingTip = tree.findTransition(record.getLosingTipId());
    StoredTransition winningTip = tree.findTransition(record.getWinningTipId());
    if (losingTip == null
        || winningTip == null
        || !losingTip.descendsFrom(branchSwitch.oldTip())
        || winningTip.outranks(branchSwitch.newTip())) {
      return false;
    }
    List<StoredTransition> lostTransitions =
        losingTip.getBranch().stream()
            .filter(transition -> !winningTip.descendsFrom(transition))
            .toList();
    int freedCount =
        Math.clamp(lostTransitions.size() - record.getTransitionCount(), 0, lostTransitions.size());
    List<TransitionRecord> lostRecords =
        lostTransitions.stream().flatMap(transition -> transition.getRecords().stream()).toList();
    List<String> reportedInputIds =
        record.getInputsList().stream().map(RolledBackInput::getInputId).toList();
    return record.getKind() == RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH
        && lostTransitions.contains(branchSwitch.oldTip())
        && reportsFork(record, lostTransitions.getFirst())
        && record.getTransitionCount() == lostTransitions.size() - freedCount
        && lostTransitions.subList(0, freedCount).stream()
            .allMatch(omitted -> isFreed(omitted, losingTip, branchSwitch))
        && record.getStepsCount()
            == countSteps(lostTransitions.subList(freedCount, lostTransitions.size()))
        && lostRecords.stream()
            .filter(TransitionRecord::hasInput)
            .allMatch(lostRecord -> reportedInputIds.contains(lostRecord.getInput().getInputId()));
  }

  /** The children of a reclaimed tombstone are roots. */
  private static boolean reportsFork(RollbackRecord record, StoredTransition firstLost) {
    TransitionId forkId = firstLost.getTransition().getParentId();
    return record.getForkId().equals(forkId)
        || (!record.hasForkId() && firstLost.getTree().isReclaimedTip(forkId));
  }

  /** A record can omit a lost transition only if its run was deleted and its site had purged it. */
  private static boolean isFreed(
      StoredTransition omitted,
      StoredTransition losingTip,
      WorkflowTree.BranchSwitch branchSwitch) {
    RunEvent lastEvent = omitted.findLastEvent();
    return lastEvent != null
        && losingTip.getDeletedRunIds().contains(lastEvent.getRunId())
        && omitted.wasPurgedBy(branchSwitch.site(), branchSwitch.timeNanos());
  }

  private static long countSteps(List<StoredTransition> transitions) {
    return transitions.stream()
        .flatMap(transition -> transition.getRecords().stream())
        .filter(TransitionRecord::hasStep)
        .count();
  }
}
