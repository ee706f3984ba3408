package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredReplicas;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Raft's log matching, leader completeness and state machine safety. All replicas of a group apply
 * the same entry at each index, and hold the same rows at the same index. At the end no replica is
 * behind or still being copied.
 */
public final class ReplicaAgreementInvariant implements Invariant {
  /** The metadata groups are never idle, so their followers are always a few entries behind. */
  private static final long MAX_METADATA_LAG = 4;

  private final Map<LogIndex, Long> termsByIndex = new HashMap<>();

  /** {@code site} is empty for the global group. */
  private record LogIndex(String site, int groupNumber, long index) {}

  ReplicaAgreementInvariant() {}

  /**
   * Describes a replica in {@code stores} that is being copied, is behind another, or is kept by a
   * node that has left its group.
   */
  public static Optional<String> findUnsettledReplica(Map<NodeId, KeyValueReader> stores) {
    Table<Integer, NodeId, AppliedState> states = TreeBasedTable.create();
    stores.forEach(
        (node, store) -> states.column(node).putAll(StoredReplicas.readAppliedStates(store)));
    for (int groupNumber : states.rowKeySet()) {
      Map<NodeId, AppliedState> replicas = states.row(groupNumber);
      AppliedState newest =
          Collections.max(replicas.values(), Comparator.comparingLong(AppliedState::getIndex));
      for (NodeId node : stores.keySet()) {
        AppliedState state = replicas.getOrDefault(node, AppliedState.getDefaultInstance());
        if (!isSettled(node, groupNumber, state, newest)) {
          return Optional.of(
              "%s has group %d at index %d of %d (member: %b, state transfer: %b)"
                  .formatted(
                      node,
                      groupNumber,
                      state.getIndex(),
                      newest.getIndex(),
                      isMember(node, newest),
                      state.hasTransfer()));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns an action that adds the entries that the groups of {@code site} have applied until now.
   */
  Runnable saveLogs(String site) {
    Map<LogIndex, Long> saved =
        Map.copyOf(Maps.filterKeys(termsByIndex, index -> index.site().equals(site)));
    return () -> termsByIndex.putAll(saved);
  }

  void forgetLogs(String site, boolean includesGlobalGroup) {
    termsByIndex
        .keySet()
        .removeIf(
            index -> index.site().equals(site) || (includesGlobalGroup && index.site().isEmpty()));
  }

  @Override
  public void observeRow(String site, byte[] key, byte[] value) {
    if (!StoredReplicas.isAppliedStateKey(key)) {
      return;
    }
    AppliedState state = PartitionRows.parseRow(AppliedState.parser(), ByteString.copyFrom(value));
    int groupNumber = StoredReplicas.getGroupNumber(key);
    var index =
        new LogIndex(
            groupNumber == StoredReplicas.GLOBAL_GROUP_NUMBER ? "" : site,
            groupNumber,
            state.getIndex());
    long knownTerm = termsByIndex.computeIfAbsent(index, _ -> state.getTerm());
    verify(
        knownTerm == state.getTerm(),
        "replicas have applied entries of the terms %s and %s at %s",
        knownTerm,
        state.getTerm(),
        index);
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (FinalState.SiteState site : state.sites()) {
      Optional<String> unsettledReplica = findUnsettledReplica(site.stores());
      verify(unsettledReplica.isEmpty(), "%s", unsettledReplica.orElse(""));
      Map<LogIndex, Long> checksums = new HashMap<>();
      site.stores().forEach((node, store) -> compareRows(node, store, checksums));
    }
  }

  private static boolean isSettled(
      NodeId node, int groupNumber, AppliedState state, AppliedState newest) {
    if (state.hasTransfer()) {
      return false;
    }
    long maxLag = groupNumber <= StoredReplicas.GLOBAL_GROUP_NUMBER ? MAX_METADATA_LAG : 0;
    return isMember(node, newest)
        ? newest.getIndex() - state.getIndex() <= maxLag
        : state.getIndex() == 0;
  }

  private static boolean isMember(NodeId node, AppliedState state) {
    return Stream.concat(
            state.getMembers().getVotersList().stream(),
            state.getMembers().getLearnersList().stream())
        .anyMatch(member -> node.equals(new NodeId(member.getSite(), member.getName())));
  }

  private static void compareRows(
      NodeId node, KeyValueReader store, Map<LogIndex, Long> checksums) {
    for (var replica : StoredReplicas.readAppliedStates(store).entrySet()) {
      var index = new LogIndex(node.site(), replica.getKey(), replica.getValue().getIndex());
      long checksum = StoredReplicas.computeChecksum(store, replica.getKey());
      verify(
          checksums.computeIfAbsent(index, _ -> checksum) == checksum,
          "%s differs from another replica at %s",
          node,
          index);
    }
  }
}
