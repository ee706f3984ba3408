package dev.anabranch.server.partition;

import com.google.common.hash.Hasher;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.UpdateDigest;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.store.WorkflowRows;
import io.temporal.api.update.v1.Request;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the retry of an update that its own chain did not get. A retry without a run ID goes to
 * whichever chain is open, under another input ID, before or after the re-injection. Blocking.
 */
public final class RetriedUpdates {
  private RetriedUpdates() {}

  /**
   * Returns whether {@code winner} has accepted an update with the ID, name and arguments of {@code
   * input}, in any chain, under a later failover version than the one that first accepted it, or
   * under an earlier one on a branch that the accepting site lacked.
   */
  public static boolean hasAcceptedRetry(WorkflowRows rows, Branch winner, WorkflowInput input) {
    InputReceipt receipt = input.getReceipt();
    return hasAcceptedRetry(
        rows,
        winner,
        receipt.getInputId(),
        receipt.getOriginId(),
        Updates.findRequest(input.getEvent()));
  }

  /** Once a purge has freed either request, their digests decide, or else the update ID alone. */
  public static boolean hasAcceptedRetry(
      WorkflowRows rows,
      Branch winner,
      String inputId,
      TransitionId originId,
      @Nullable Request request) {
    if (!inputId.startsWith(InputIds.UPDATE_PREFIX)) {
      return false;
    }
    String updateId = inputId.substring(inputId.indexOf('/', InputIds.UPDATE_PREFIX.length()) + 1);
    HistoryTree tree = rows.readTree();
    InputOccurrence dropped =
        InputLookup.selectOccurrence(rows.readInputOccurrences(inputId), winner);
    for (String prefix : rows.listInputIdPrefixes(InputIds.UPDATE_PREFIX)) {
      List<InputOccurrence> occurrences = rows.readInputOccurrences(prefix + updateId);
      InputOccurrence last = InputLookup.selectOccurrence(occurrences, winner);
      // An equal update that precedes the input on its own branch was meant for an earlier chain.
      boolean isConcurrent =
          tree.contains(originId)
              && InputLookup.selectOccurrence(occurrences, tree.getBranch(originId)) == null;
      LongPredicate isOtherAttempt =
          version ->
              version > originId.getFailoverVersion()
                  || (isConcurrent && version < originId.getFailoverVersion());
      if (last != null
          && last.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED
          && (dropped == null || canBeSameRequest(dropped, last))
          && isRetry(rows, last, updateId, isOtherAttempt, request)) {
        return true;
      }
    }
    return false;
  }

  static UpdateDigest createDigest(InputReceipt receipt, Request request) {
    Hasher hasher =
        Fingerprints.putString(Fingerprints.createHasher(), request.getInput().getName());
    UpdateDigest.Builder digest =
        UpdateDigest.newBuilder()
            .setInputHash(
                Fingerprints.putPayloads(hasher, request.getInput().getArgs()).hash().asLong())
            .setNamesRun(receipt.getNamesRun());
    for (String id : List.of(receipt.getFirstRunId(), receipt.getStartRequestId())) {
      if (!id.isEmpty()) {
        digest.addChainHashes(
            Fingerprints.putString(Fingerprints.createHasher(), id).hash().asLong());
      }
    }
    return digest.build();
  }

  /** A request that names a run reaches only that run's chain. */
  private static boolean canBeSameRequest(InputOccurrence dropped, InputOccurrence accepted) {
    UpdateDigest first = dropped.getUpdate();
    UpdateDigest second = accepted.getUpdate();
    return !dropped.hasUpdate()
        || !accepted.hasUpdate()
        || (first.getInputHash() == second.getInputHash()
            && (!first.getNamesRun()
                || !Collections.disjoint(first.getChainHashesList(), second.getChainHashesList())));
  }

  /** The copy of another update of the same version is no retry. */
  private static boolean isRetry(
      WorkflowRows rows,
      InputOccurrence occurrence,
      String updateId,
      LongPredicate isOtherAttempt,
      @Nullable Request expected) {
    Transition transition = rows.findTransition(occurrence.getTransitionId());
    if (transition == null) {
      return !occurrence.getReinjected()
          && isOtherAttempt.test(occurrence.getTransitionId().getFailoverVersion());
    }
    return Transitions.getInputs(transition).stream()
        .filter(input -> isOtherAttempt.test(input.getReceipt().getOriginId().getFailoverVersion()))
        .map(input -> Updates.findRequest(input.getEvent()))
        .anyMatch(
            request ->
                request != null
                    && request.getMeta().getUpdateId().equals(updateId)
                    && (expected == null || hasSameInput(request, expected)));
  }

  /** Headers are ignored, because each attempt can carry its own trace context. */
  private static boolean hasSameInput(Request first, Request second) {
    return first.getInput().getName().equals(second.getInput().getName())
        && first.getInput().getArgs().equals(second.getInput().getArgs());
  }
}
