package dev.anabranch.tools.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.tools.simulation.ledger.RunEvent;
import dev.anabranch.tools.simulation.ledger.StoredTransition;
import dev.anabranch.tools.simulation.ledger.WorkflowTree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A signal is taken back only from its last recipient, and only if that is a closed chain that was
 * terminated or replaced as an orphan. {@link SignalDeliveryInvariant} and {@link
 * SingleEffectInvariant} allow one more delivery after such a record. A terminated orphan keeps no
 * signal of a client.
 */
final class OrphanSignalInvariant implements Invariant {
  private final TerminatedOrphans orphans = new TerminatedOrphans();

  @Override
  public void observeTransition(StoredTransition transition) {
    orphans.addCommands(transition);
  }

  @Override
  public void checkFinalState(FinalState state) {
    state.trees().forEach(this::checkTree);
  }

  private void checkTree(WorkflowTree tree) {
    Map<String, String> recipientsByInputId = new HashMap<>();
    orphans.beginBranch();
    String currentStartId = "";
    for (StoredTransition transition : tree.getWinningTip().getBranch()) {
      List<TransitionRecord> records = transition.getRecords();
      for (int index = 0; index < records.size(); index++) {
        if (records.get(index).hasRunStarted()) {
          currentStartId = TerminatedOrphans.getStartId(records.get(index).getRunStarted());
        }
        orphans.addRecord(records.get(index), currentStartId);
        InputReceipt receipt = records.get(index).getInput();
        String orphanId = receipt.getOrphanStartId();
        if (!orphanId.isEmpty()) {
          if (!recipientsByInputId.containsKey(receipt.getInputId())
              && repeatsLostRecord(transition, receipt)) {
            continue;
          }
          RunEvent previous = transition.findEventBefore(index);
          verify(
              receipt.getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE
                  && orphanId.equals(recipientsByInputId.remove(receipt.getInputId()))
                  && orphans.containsChain(orphanId)
                  && (previous == null || previous.closesRun()),
              "%s takes %s back from %s, which is no terminated orphan that has received it",
              transition,
              receipt.getInputId(),
              orphanId);
        } else if (receipt.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED) {
          recipientsByInputId.put(receipt.getInputId(), currentStartId);
        }
      }
    }
    // The signals of a purged run are gone before the termination can take them back.
    if (tree.getWinningTip().getDeletedRunIds().isEmpty()) {
      recipientsByInputId.forEach(
          (inputId, startId) ->
              verify(
                  !inputId.startsWith("signal/") || !orphans.isTerminated(startId),
                  "a terminated orphan of %s keeps %s",
                  tree.getWorkflowId(),
                  inputId));
    }
  }

  /** A re-injected late signal keeps the orphan from which its losing branch took it back. */
  private static boolean repeatsLostRecord(StoredTransition transition, InputReceipt receipt) {
    return transition.getTree().getTransitions().stream()
        .filter(lost -> transition.outranks(lost) && !transition.descendsFrom(lost))
        .flatMap(lost -> lost.getRecords().stream())
        .anyMatch(record -> record.getInput().equals(receipt));
  }
}
