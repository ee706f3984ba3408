package dev.anabranch.cluster.consensus.witness;

import dev.anabranch.cluster.transport.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;

/** Chooses a node's witnesses, so that their number does not grow with the size of a site. */
final class WitnessSelection {
  private static final int LOCAL_WITNESS_COUNT = 4;
  private static final int WITNESSES_PER_REMOTE_SITE = 1;

  private WitnessSelection() {}

  /** Returns the {@code peers} that follow {@code localNode} in ring order, a few per site. */
  static List<NodeId> selectWitnesses(NodeId localNode, NavigableSet<NodeId> peers) {
    List<NodeId> ring = new ArrayList<>(peers.tailSet(localNode, false));
    ring.addAll(peers.headSet(localNode, false));
    Map<String, Integer> countsBySite = new HashMap<>();
    List<NodeId> witnesses = new ArrayList<>();
    for (NodeId peer : ring) {
      boolean isLocal = peer.site().equals(localNode.site());
      int limit = isLocal ? LOCAL_WITNESS_COUNT : WITNESSES_PER_REMOTE_SITE;
      if (countsBySite.merge(peer.site(), 1, Integer::sum) <= limit) {
        witnesses.add(peer);
      }
    }
    return witnesses;
  }
}
