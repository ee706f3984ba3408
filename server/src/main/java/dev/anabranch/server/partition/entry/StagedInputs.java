package dev.anabranch.server.partition.entry;

import dev.anabranch.protocol.partition.InputOccurrence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The input rows of one workflow that a read in progress, or the next one, can miss. */
public final class StagedInputs {

  private final Map<String, List<InputOccurrence>> occurrencesById = new HashMap<>();
  private final Queue<StagedRow> rows = new ArrayDeque<>(0);

  private record StagedRow(String inputId, CompletableFuture<Void> commit) {}

  public void addOccurrence(
      String inputId, InputOccurrence occurrence, CompletableFuture<Void> commit) {
    occurrencesById.computeIfAbsent(inputId, _ -> new ArrayList<>(1)).add(occurrence);
    rows.add(new StagedRow(inputId, commit));
  }

  List<InputOccurrence> getOccurrences(String inputId) {
    return occurrencesById.getOrDefault(inputId, List.of());
  }

  /** Call it only while no operation holds, or awaits, the result of a read. */
  public void removeCommittedRows() {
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
