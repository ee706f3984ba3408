package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.server.multisite.replication.Watermarks;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import java.util.Map;

/**
 * What any site has recorded as confirmed never loses, and is outside the lag window of every later
 * version (R9).
 */
final class ConfirmedHistoryInvariant implements Invariant {
  private final Table<Location, Long, Long> confirmedSequences = HashBasedTable.create();
  private final Table<Location, Long, Activation> activations = HashBasedTable.create();

  private record Location(int partitionIndex, String namespaceId) {}

  @Override
  public void observeRow(String site, byte[] key, byte[] value) {
    if (!PartitionRows.isInTable(key, PartitionTable.REPLICATION_DESCRIPTOR)) {
      return;
    }
    LogDescriptor log = PartitionRows.parseRow(LogDescriptor.parser(), ByteString.copyFrom(value));
    KeyParser fields = PartitionRows.parseKey(key);
    Location location = new Location(PartitionRows.getPartitionIndex(key), fields.readString());
    long version = fields.readLong();
    confirmedSequences.row(location).merge(version, log.getConfirmedSequence(), Math::max);
    if (log.hasActivation()) {
      activations.put(location, version, log.getActivation());
    }
    activations
        .row(location)
        .forEach((laterVersion, activation) -> checkWindow(location, laterVersion, activation));
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (WorkflowTree tree : state.trees()) {
      Map<Long, Long> sequences =
          confirmedSequences.row(
              new Location(tree.getPartitionIndex(), tree.getKey().namespaceId()));
      for (StoredTransition loser : tree.getLosingTransitions()) {
        verify(
            loser.getId().getOriginSequence() > sequences.getOrDefault(loser.getVersion(), 0L),
            "%s was confirmed and has lost",
            loser);
      }
    }
  }

  private void checkWindow(Location location, long laterVersion, Activation activation) {
    for (Map.Entry<Long, Long> confirmed : confirmedSequences.row(location).entrySet()) {
      long version = confirmed.getKey();
      long storedSequence =
          Watermarks.getOrStart(activation.getWatermarksList(), version).getSequence();
      verify(
          version >= laterVersion || confirmed.getValue() <= storedSequence,
          "partition %s activated version %s with version %s up to %s, which is confirmed up to %s",
          location.partitionIndex(),
          laterVersion,
          version,
          storedSequence,
          confirmed.getValue());
    }
  }
}
