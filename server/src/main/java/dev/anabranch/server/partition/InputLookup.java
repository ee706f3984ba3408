package dev.anabranch.server.partition;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.protocol.partition.InputOccurrence;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the inputs that an operation declared, on the present winning branch (R7). It combines the
 * rows that were read for the operation with those that were staged since.
 */
public final class InputLookup {
  private final WorkflowEntry entry;
  private final Map<String, List<InputOccurrence>> storedOccurrences;

  InputLookup(WorkflowEntry entry, Map<String, List<InputOccurrence>> storedOccurrences) {
    this.entry = entry;
    this.storedOccurrences = storedOccurrences;
  }

  /** Returns the last of {@code occurrences} that is on {@code branch}. */
  public static @Nullable InputOccurrence selectOccurrence(
      List<InputOccurrence> occurrences, Branch branch) {
    for (InputOccurrence occurrence : occurrences.reversed()) {
      if (branch.contains(occurrence.getTransitionId())) {
        return occurrence;
      }
    }
    return null;
  }

  /** Returns the last occurrence of {@code inputId} on the winning branch, if it has one. */
  public @Nullable InputOccurrence findOccurrence(String inputId) {
    List<InputOccurrence> stored = storedOccurrences.get(inputId);
    if (stored == null) {
      throw new IllegalArgumentException("the operation did not declare the input ID " + inputId);
    }
    Branch branch = entry.getTree().getWinningBranch();
    InputOccurrence staged =
        selectOccurrence(entry.getStagedInputs().getOccurrences(inputId), branch);
    return staged != null ? staged : selectOccurrence(stored, branch);
  }
}
