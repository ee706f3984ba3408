package dev.anabranch.cluster.membership;

import com.google.common.collect.Sets;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.transport.NodeGeneration;
import dev.anabranch.protocol.transport.NodeIdentity;
import java.util.Map;
import java.util.Set;

/** Pure functions of {@code SiteState.generations}, which says which node IDs are removed. */
final class NodeGenerations {
  private NodeGenerations() {}

  /** Returns whether the node {@code name} with {@code identity} has a removed ID. */
  static boolean isRemoved(
      Map<String, NodeGeneration> generations, String name, NodeIdentity identity) {
    NodeGeneration current = getGeneration(generations, name);
    return identity.getGeneration() < current.getNumber()
        && identity.getProcessId() != current.getExemptProcessId();
  }

  /** Returns whether every ID that {@code other} has removed is removed in {@code generations}. */
  static boolean containsRemovals(
      Map<String, NodeGeneration> generations, Map<String, NodeGeneration> other) {
    return listUnknownRemovals(generations, other).isEmpty();
  }

  /**
   * Returns the names with an ID that is removed in {@code other}, but not in {@code generations}.
   */
  static Set<String> listUnknownRemovals(
      Map<String, NodeGeneration> generations, Map<String, NodeGeneration> other) {
    return Sets.filter(
        other.keySet(),
        name ->
            getGeneration(generations, name).getNumber() < getGeneration(other, name).getNumber());
  }

  static NodeGeneration getGeneration(Map<String, NodeGeneration> generations, String name) {
    return generations.getOrDefault(name, NodeGeneration.getDefaultInstance());
  }

  /** Returns whether the current ID of the node {@code name} can have had replicas. */
  static boolean isUsed(SiteState state, String name) {
    return !state.containsGenerations(name) || state.getGenerationsOrThrow(name).getUsed();
  }

  static SiteState markUsed(SiteState state, String name) {
    NodeGeneration current = getGeneration(state.getGenerationsMap(), name);
    return state.toBuilder()
        .putGenerations(name, current.toBuilder().setUsed(true).build())
        .build();
  }

  /** {@code liveProcessId} is zero unless the node is live. */
  static SiteState removeCurrentId(SiteState state, String name, long liveProcessId) {
    NodeGeneration next =
        NodeGeneration.newBuilder()
            .setNumber(getGeneration(state.getGenerationsMap(), name).getNumber() + 1)
            .setExemptProcessId(liveProcessId)
            .build();
    return state.toBuilder().putGenerations(name, next).build();
  }
}
