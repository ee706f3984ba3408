package dev.anabranch.server.partition.entry;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the inputs that an operation declared, on the present winning branch (R7). It combines the
 * rows that were read for the operation with those that were staged since.
 */
public final class InputLookup {
  private final WorkflowEntry entry;
  private final Map<String, List<InputOccurrence>> storedOccurrences;

  public InputLookup(WorkflowEntry entry, Map<String, List<InputOccurrence>> storedOccurrences) {
    this.entry = entry;
    this.storedOccurrences = storedOccurrences;
  }

  /** Returns whether {@code occurrence} says only that the request {@code inputId} rolled back. */
  public static boolean isRolledBack(String inputId, InputOccurrence occurrence) {
    return occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_DISCARDED
        || isDropped(inputId, occurrence);
  }

  /** Returns whether that request is a client's, and can have been acknowledged. */
  public static boolean isDropped(String inputId, InputOccurrence occurrence) {
    return occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_REFUSED
        && occurrence.getReinjected()
        && !InputIds.isBetweenWorkflows(inputId);
  }

  /**
   * Returns the cheapest query that finds all committed occurrences of an input of {@code entry}.
   * It does not use the entry, so it can run off the loop.
   */
  public static BiFunction<WorkflowRows, String, List<InputOccurrence>> createQuery(
      WorkflowEntry entry) {
    HistoryTree tree = entry.getTree();
    return entry.getHead().getHasRepeatableInputs()
        ? WorkflowRows::readInputOccurrences
        : (rows, inputId) -> rows.readUniqueOccurrences(inputId, tree);
  }

  /** Returns the committed request table of the winning branch. Its lookups block. */
  public static RequestTable openTable(WorkflowRows rows) {
    Branch winner = rows.readTree().getWinningBranch();
    return inputId -> selectOccurrence(rows.readInputOccurrences(inputId), winner);
  }

  /**
   * Returns the last of {@code occurrences} that is on {@code branch}. The row of one that is
   * unique in its version precedes the version's other rows, even those of earlier transitions.
   */
  public static @Nullable InputOccurrence selectOccurrence(
      List<InputOccurrence> occurrences, Branch branch) {
    InputOccurrence last = null;
    for (InputOccurrence occurrence : occurrences) {
      TransitionId id = occurrence.getTransitionId();
      if (branch.contains(id)
          && (last == null || !TransitionIds.isAfter(last.getTransitionId(), id))) {
        last = occurrence;
      }
    }
    return last;
  }

  /**
   * Returns whether the operation declared {@code inputId}, or the head shows that it has no row.
   */
  public boolean canFindOccurrence(String inputId) {
    return storedOccurrences.containsKey(inputId)
        || !InputFilter.mayContain(entry.getHead(), inputId);
  }

  /** Returns the last occurrence of {@code inputId} on the winning branch, if it has one. */
  public @Nullable InputOccurrence findOccurrence(String inputId) {
    checkArgument(
        canFindOccurrence(inputId), "the operation did not declare the input ID %s", inputId);
    List<InputOccurrence> stored = storedOccurrences.getOrDefault(inputId, List.of());
    Branch branch = entry.getTree().getWinningBranch();
    InputOccurrence staged =
        selectOccurrence(entry.getStagedInputs().getOccurrences(inputId), branch);
    return staged != null ? staged : selectOccurrence(stored, branch);
  }
}
