package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A signal is taken back only from its last recipient, and only if that is a closed chain that was
 * terminated or replaced as an orphan. {@link SignalDeliveryInvariant} and {@link
 * SingleEffectInvariant} allow one more delivery after such a record. A terminated orphan keeps no
 * signal of a client. A branch that has no record of a signal can copy a valid one of a losing
 * branch.
 */
final class OrphanSignalInvariant implements Invariant {
  private final TerminatedOrphans orphans = new TerminatedOrphans();

  private record LateRecord(StoredTransition transition, String inputId) {}

  @Override
  public void observeTransition(StoredTransition transition) {
    orphans.addCommands(transition);
  }

  @Override
  public void checkFinalState(FinalState state) {
    state.trees().forEach(this::checkTree);
  }

  void checkTree(WorkflowTree tree) {
    Deque<LateRecord> copiedRecords = new ArrayDeque<>();
    Map<String, String> recipientsByInputId =
        checkBranch(tree.getWinningTip(), _ -> true, copiedRecords);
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
    while (!copiedRecords.isEmpty()) {
      LateRecord copied = copiedRecords.remove();
      checkBranch(copied.transition(), copied.inputId()::equals, copiedRecords);
    }
  }

  /**
   * Checks the inputs that match {@code inputFilter}, and returns the last recipient of each. Adds
   * the records of other branches that this one has copied to {@code copiedRecords}.
   */
  private Map<String, String> checkBranch(
      StoredTransition tip, Predicate<String> inputFilter, Deque<LateRecord> copiedRecords) {
    Map<String, String> recipientsByInputId = new HashMap<>();
    Set<String> recordedInputIds = new HashSet<>();
    orphans.beginBranch();
    String currentStartId = "";
    for (StoredTransition transition : tip.getBranch()) {
      List<TransitionRecord> records = transition.getRecords();
      for (int index = 0; index < records.size(); index++) {
        if (records.get(index).hasRunStarted()) {
          currentStartId = TerminatedOrphans.getStartId(records.get(index).getRunStarted());
        }
        orphans.addRecord(records.get(index), currentStartId);
        InputReceipt receipt = records.get(index).getInput();
        if (!inputFilter.test(receipt.getInputId())) {
          continue;
        }
        boolean isFirstRecord = recordedInputIds.add(receipt.getInputId());
        String orphanId = receipt.getOrphanStartId();
        if (!orphanId.isEmpty()) {
          StoredTransition source = isFirstRecord ? findLostRecord(transition, receipt) : null;
          RunEvent previous = transition.findEventBefore(index);
          verify(
              receipt.getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE
                  && (source != null
                      || (orphanId.equals(recipientsByInputId.remove(receipt.getInputId()))
                          && orphans.containsChain(orphanId)
                          && (previous == null || previous.closesRun()))),
              "%s takes %s back from %s, which is no terminated orphan that has received it",
              transition,
              receipt.getInputId(),
              orphanId);
          if (source != null) {
            copiedRecords.add(new LateRecord(source, receipt.getInputId()));
          }
        } else if (receipt.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED) {
          recipientsByInputId.put(receipt.getInputId(), currentStartId);
        }
      }
    }
    return recipientsByInputId;
  }

  /** A re-injected late signal keeps the orphan from which its losing branch took it back. */
  private static @Nullable StoredTransition findLostRecord(
      StoredTransition transition, InputReceipt receipt) {
    return transition.getTree().getTransitions().stream()
        .filter(lost -> transition.outranks(lost) && !transition.descendsFrom(lost))
        .filter(
            lost ->
                lost.getRecords().stream().anyMatch(record -> record.getInput().equals(receipt)))
        .findFirst()
        .orElse(null);
  }
}
