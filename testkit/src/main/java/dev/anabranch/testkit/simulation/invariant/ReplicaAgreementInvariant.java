package dev.anabranch.testkit.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.anabranch.testkit.simulation.ledger.PartitionRows;
import java.util.HashMap;
import java.util.Map;

/** Raft's state machine safety: replicas that have applied the same entries hold the same rows. */
final class ReplicaAgreementInvariant implements Invariant {
  @Override
  public void checkFinalState(FinalState state) {
    for (FinalState.SiteState site : state.sites()) {
      for (int index = 0; index < site.description().getPartitionCount(); index++) {
        checkPartition(site, index);
      }
    }
  }

  private static void checkPartition(FinalState.SiteState site, int partitionIndex) {
    Map<ByteString, Long> checksumsByPosition = new HashMap<>();
    site.stores()
        .forEach(
            (node, store) -> {
              ByteString position = PartitionRows.findAppliedState(store, partitionIndex);
              if (position != null) {
                long checksum = PartitionRows.computeChecksum(store, partitionIndex);
                verify(
                    checksumsByPosition.computeIfAbsent(position, _ -> checksum) == checksum,
                    "%s differs from another replica of partition %s at the same log position",
                    node,
                    partitionIndex);
              }
            });
  }
}
