package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Maps;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.transport.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Raft's election safety: all replicas of a group name the same leader for a term. */
final class ElectionSafetyInvariant {
  private final Map<Term, NodeId> leaders = new HashMap<>();
  private final Set<NodeId> duplicateNodes = new HashSet<>();

  /** {@code site} is empty for the global group. */
  private record Term(String site, GroupId group, long number, boolean isDuplicate) {}

  /** These nodes run on disk copies, as second groups that reuse the terms of the first. */
  void setDuplicateNodes(List<NodeId> nodes) {
    duplicateNodes.clear();
    duplicateNodes.addAll(nodes);
  }

  /** The groups of a site that is founded again are new groups, whose terms start over. */
  void removeSiteGroups(String site) {
    leaders.keySet().removeIf(term -> term.site().equals(site));
  }

  /** Returns an action that adds the leaders that the groups of {@code site} have had until now. */
  Runnable saveSiteGroups(String site) {
    Map<Term, NodeId> saved =
        Map.copyOf(Maps.filterKeys(leaders, term -> term.site().equals(site)));
    return () -> leaders.putAll(saved);
  }

  void observeStatus(NodeId node, ReplicaStatus status) {
    NodeId leader = status.leader();
    if (leader != null) {
      String site = status.group().kind() == GroupKind.GLOBAL_METADATA ? "" : node.site();
      Term term =
          new Term(
              site,
              status.group(),
              status.term(),
              !site.isEmpty() && duplicateNodes.contains(leader));
      NodeId knownLeader = leaders.computeIfAbsent(term, _ -> leader);
      verify(knownLeader.equals(leader), "both %s and %s lead %s", knownLeader, leader, term);
    }
  }
}
