package dev.anabranch.testkit.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.PartitionTable;
import dev.anabranch.testkit.simulation.ledger.PartitionRows;
import dev.anabranch.testkit.simulation.ledger.StoredTransition;
import dev.anabranch.testkit.simulation.ledger.WorkflowTree;
import java.util.List;

/** Each time a site abandons its winning branch, it stores a rollback record that says so (R8). */
final class RollbackReportInvariant implements Invariant {
  private final ListMultimap<String, RollbackRecord> recordsBySite =
      MultimapBuilder.hashKeys().arrayListValues().build();

  @Override
  public void observeRow(String site, byte[] key, byte[] value) {
    if (PartitionRows.isInTable(key, PartitionTable.ROLLBACK) && PartitionRows.hasKeyFields(key)) {
      recordsBySite.put(
          site, PartitionRows.parseRow(RollbackRecord.parser(), ByteString.copyFrom(value)));
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (FinalState.SiteState site : state.sites()) {
      for (WorkflowTree tree : state.trees()) {
        List<RollbackRecord> records =
            recordsBySite.get(site.name()).stream()
                .filter(record -> record.getWorkflowId().equals(tree.getWorkflowId()))
                .toList();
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

  private static boolean reportsSwitch(
      RollbackRecord record, WorkflowTree.BranchSwitch branchSwitch) {
    List<StoredTransition> lostTransitions =
        branchSwitch.oldTip().getBranch().stream()
            .filter(transition -> !branchSwitch.newTip().descendsFrom(transition))
            .toList();
    List<TransitionRecord> lostRecords =
        lostTransitions.stream().flatMap(transition -> transition.getRecords().stream()).toList();
    List<String> reportedInputIds =
        record.getInputsList().stream().map(RolledBackInput::getInputId).toList();
    return record.getKind() == RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH
        && record.getLosingTipId().equals(branchSwitch.oldTip().getId())
        && record.getForkId().equals(lostTransitions.getFirst().getTransition().getParentId())
        && record.getTransitionCount() == lostTransitions.size()
        && record.getStepsCount() == lostRecords.stream().filter(TransitionRecord::hasStep).count()
        && lostRecords.stream()
            .filter(TransitionRecord::hasInput)
            .allMatch(lostRecord -> reportedInputIds.contains(lostRecord.getInput().getInputId()));
  }
}
