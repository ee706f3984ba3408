package dev.anabranch.server.partition;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.anabranch.protocol.partition.InputOccurrence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The input rows of one workflow that a read in progress, or the next one, can miss. */
final class StagedInputs {
  private static final int EXPECTED_INPUT_COUNT = 100;

  private final Map<String, List<InputOccurrence>> occurrencesById = new HashMap<>();
  private final Queue<StagedRow> rows = new ArrayDeque<>(0);

  /** Every input ID of the workflow, or null if it had rows before it was cached. */
  private final @Nullable BloomFilter<CharSequence> allInputIds;

  private record StagedRow(String inputId, CompletableFuture<Void> commit) {}

  StagedInputs(boolean isNewWorkflow) {
    allInputIds =
        isNewWorkflow
            ? BloomFilter.create(Funnels.unencodedCharsFunnel(), EXPECTED_INPUT_COUNT)
            : null;
  }

  /** Returns false only if the workflow has no row for {@code inputId}, staged or committed. */
  boolean mayHaveRow(String inputId) {
    return allInputIds == null || allInputIds.mightContain(inputId);
  }

  void addOccurrence(String inputId, InputOccurrence occurrence, CompletableFuture<Void> commit) {
    occurrencesById.computeIfAbsent(inputId, _ -> new ArrayList<>(1)).add(occurrence);
    rows.add(new StagedRow(inputId, commit));
    if (allInputIds != null) {
      allInputIds.put(inputId);
    }
  }

  List<InputOccurrence> getOccurrences(String inputId) {
    return occurrencesById.getOrDefault(inputId, List.of());
  }

  /** Call it only while no operation holds, or awaits, the result of a read. */
  void removeCommittedRows() {
    while (!rows.isEmpty() && rows.element().commit().isDone()) {
      occurrencesById.computeIfPresent(
          rows.remove().inputId(),
          (_, occurrences) -> {
            occurrences.removeFirst();
            return occurrences.isEmpty() ? null : occurrences;
          });
    }
  }
}
