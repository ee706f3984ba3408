package dev.anabranch.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.MemoryPages;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.UpdateDigest;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.server.api.visibility.MemoryRows;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.update.v1.Request;
import org.junit.jupiter.api.Test;

class LegacyUpdatesTest {
  private static final WorkflowKey KEY = new WorkflowKey("namespace", "shipment");

  private final MemoryRows store = new MemoryRows();

  @Test
  void digestIdentifiesAPurgedAcceptanceAndItsChain() {
    putPurgedAcceptance("run-1", "approve");
    putPurgedAcceptance("run-2", "reject");
    putPurgedAcceptance("run-3", "approve");
    Request.Builder request = Request.newBuilder();
    request.getMetaBuilder().setUpdateId("id");
    request.getInputBuilder().setName("approve");
    InputReceipt chain = InputReceipt.newBuilder().setFirstRunId("run-3").build();

    assertThat(
            LegacyUpdates.deriveRows(
                new WorkflowRows(GroupReader.combineReaders(store, new MemoryPages()), KEY),
                request.build(),
                chain))
        .map(InputOccurrence::getUpdateReceipt)
        .map(receipt -> receipt.getInputId() + " " + receipt.getFirstRunId())
        .containsExactly("update/run-1/id ", "update/run-3/id run-3");
  }

  private void putPurgedAcceptance(String runId, String name) {
    var nameHasher = Fingerprints.putString(Fingerprints.createHasher(), name);
    InputOccurrence occurrence =
        InputOccurrence.newBuilder()
            .setTransitionId(TransitionId.newBuilder().setFailoverVersion(1).setOriginSequence(1))
            .setDisposition(InputDisposition.INPUT_DISPOSITION_DELIVERED)
            .setUpdateDigest(
                UpdateDigest.newBuilder()
                    .setInputHash(
                        Fingerprints.putPayloads(nameHasher, Payloads.getDefaultInstance())
                            .hash()
                            .asLong())
                    .addChainHashes(
                        Fingerprints.putString(Fingerprints.createHasher(), runId).hash().asLong()))
            .build();
    store.put(
        WorkflowRows.getInputKey(KEY, InputIds.forUpdate(runId, "id"), occurrence),
        occurrence.toByteArray());
  }
}
