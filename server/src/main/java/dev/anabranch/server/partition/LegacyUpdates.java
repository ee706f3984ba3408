package dev.anabranch.server.partition;

import com.google.common.hash.Hasher;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.UpdateDigest;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.update.v1.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the rows under {@link InputIds#forEqualUpdates}, which releases up to 0.3.0 did not
 * write, from the rows of each chain. Blocking, with two seeks per chain that has updates.
 */
final class LegacyUpdates {
  private LegacyUpdates() {}

  /**
   * Returns the deliveries of updates that equal {@code request}, on all branches.
   *
   * @param chain the receipt whose chain a purged delivery is compared with, and reports if equal
   */
  static List<InputOccurrence> deriveRows(WorkflowRows rows, Request request, InputReceipt chain) {
    List<InputOccurrence> derivedRows = new ArrayList<>();
    for (String prefix : rows.listInputIdPrefixes(InputIds.UPDATE_PREFIX)) {
      String inputId = prefix + request.getMeta().getUpdateId();
      for (InputOccurrence occurrence : rows.readInputOccurrences(inputId)) {
        if (occurrence.getDisposition() != InputDisposition.INPUT_DISPOSITION_DELIVERED) {
          continue;
        }
        WorkflowInput input = rows.findInput(occurrence.getTransitionId(), inputId);
        InputReceipt receipt =
            input == null
                ? matchDigest(inputId, occurrence, request, chain)
                : matchInput(input, request);
        if (receipt != null) {
          derivedRows.add(
              InputOccurrence.newBuilder()
                  .setTransitionId(occurrence.getTransitionId())
                  .setUpdateReceipt(receipt)
                  .build());
        }
      }
    }
    return derivedRows;
  }

  private static @Nullable InputReceipt matchInput(WorkflowInput input, Request expected) {
    Request request = Updates.findRequest(input.getEvent());
    return request != null
            && InputIds.forEqualUpdates(request).equals(InputIds.forEqualUpdates(expected))
        ? input.getReceipt()
        : null;
  }

  /** A purged copy has lost its origin, so it cannot count as a repetition. */
  private static @Nullable InputReceipt matchDigest(
      String inputId, InputOccurrence occurrence, Request expected, InputReceipt chain) {
    UpdateDigest digest = occurrence.getUpdateDigest();
    long expectedHash =
        Fingerprints.putPayloads(
                hashString(expected.getInput().getName()), expected.getInput().getArgs())
            .hash()
            .asLong();
    if (occurrence.getReinjected() || digest.getInputHash() != expectedHash) {
      return null;
    }
    boolean isSameChain =
        digest.getChainHashesList().contains(hashString(chain.getFirstRunId()).hash().asLong())
            || digest
                .getChainHashesList()
                .contains(hashString(chain.getStartRequestId()).hash().asLong());
    return (isSameChain ? chain.toBuilder() : InputReceipt.newBuilder())
        .setInputId(inputId)
        .setOriginId(occurrence.getTransitionId())
        .build();
  }

  private static Hasher hashString(String value) {
    return Fingerprints.putString(Fingerprints.createHasher(), value);
  }
}
