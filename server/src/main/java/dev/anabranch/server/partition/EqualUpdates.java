package dev.anabranch.server.partition;

import com.google.common.collect.Iterables;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.update.v1.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the acceptances of one update ID, name and arguments in all chains of a workflow ID.
 * Blocking.
 */
public final class EqualUpdates {
  private EqualUpdates() {}

  /**
   * Returns the winning branch's last acceptance of an update that equals {@code request}, in the
   * chain of {@code run}, or in any chain if that is null. A reset does not hide an acceptance.
   */
  public static Optional<TransitionId> findLastAcceptance(
      WorkflowRows rows, Request request, @Nullable RunState run) {
    InputReceipt chain =
        run == null ? InputReceipt.getDefaultInstance() : InputIds.createChainReceipt("", run);
    Branch winner = rows.readTree().getWinningBranch();
    List<InputOccurrence> acceptances =
        readAcceptances(rows, winner, request, chain).stream()
            .filter(row -> run == null || isSameChain(chain, row.getUpdateReceipt()))
            .toList();
    return Optional.ofNullable(InputLookup.selectOccurrence(acceptances, winner))
        .map(InputOccurrence::getTransitionId);
  }

  /**
   * Returns whether {@code lostInput} is an update that the winning branch has accepted since the
   * fork. One acceptance replaces one lost update.
   */
  static boolean isRepeated(WorkflowRows rows, WorkflowInput lostInput) {
    Request request = Updates.findRequest(lostInput.getEvent());
    if (request == null) {
      return false;
    }
    InputReceipt lost = lostInput.getReceipt();
    HistoryTree tree = rows.readTree();
    Branch winner = tree.getWinningBranch();
    Predicate<TransitionId> isOnLostBranch =
        tree.contains(lost.getOriginId())
            ? tree.getBranch(lost.getOriginId())::contains
            : id -> !TransitionIds.isAfter(id, lost.getOriginId());
    List<InputReceipt> repetitions = new ArrayList<>();
    List<InputReceipt> losses = new ArrayList<>();
    for (InputOccurrence row : readAcceptances(rows, winner, request, lost)) {
      InputReceipt receipt = row.getUpdateReceipt();
      if (lost.getNamesRun() && !isSameChain(lost, receipt)) {
        continue;
      }
      if (!winner.contains(row.getTransitionId())) {
        losses.add(receipt);
      } else if (!isOnLostBranch.test(receipt.getOriginId())) {
        repetitions.add(receipt);
      }
    }
    int earlierLossCount = 0;
    for (InputReceipt other : losses) {
      boolean hasOwnRepetition =
          repetitions.removeIf(each -> each.getInputId().equals(other.getInputId()));
      if (!hasOwnRepetition
          && !other.getInputId().equals(lost.getInputId())
          && isOnLostBranch.test(other.getOriginId())) {
        earlierLossCount++;
      }
    }
    return repetitions.size() > earlierLossCount;
  }

  /**
   * Returns one row per acceptance. A copy on {@code winner} replaces an original that has lost.
   */
  private static List<InputOccurrence> readAcceptances(
      WorkflowRows rows, Branch winner, Request request, InputReceipt chain) {
    Map<TransitionId, InputOccurrence> rowsByOrigin = new LinkedHashMap<>();
    for (InputOccurrence row :
        Iterables.concat(
            rows.readInputOccurrences(InputIds.forEqualUpdates(request)),
            LegacyUpdates.deriveRows(rows, request, chain))) {
      rowsByOrigin.merge(
          row.getUpdateReceipt().getOriginId(),
          row,
          (first, second) -> winner.contains(first.getTransitionId()) ? first : second);
    }
    return List.copyOf(rowsByOrigin.values());
  }

  private static boolean isSameChain(InputReceipt first, InputReceipt second) {
    return first.getFirstRunId().equals(second.getFirstRunId())
        || (!first.getStartRequestId().isEmpty()
            && first.getStartRequestId().equals(second.getStartRequestId()));
  }
}
