package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.consensus.raft.ElectionScope;
import dev.anabranch.cluster.transport.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Keeps the replicas of two foundings of a site apart. A restore starts every group again at term
 * 0, so the terms and indexes of an earlier disk mean nothing in it. Thread-safe.
 *
 * <p>Other sites do not know this site's founding ID. A node that restarts therefore ignores them
 * until its own site has confirmed its ID, in case the global group was founded again too.
 */
public final class FoundingFilter {
  private static final Optional<List<NodeId>> NO_NODES = Optional.of(List.of());

  private final String localSite;
  private volatile long foundingId;
  private volatile boolean isNodeRemoved;
  private volatile boolean isConfirmed = true;
  private volatile ElectionScope globalScope = ElectionScope.DEFAULT;
  private volatile Function<GroupId, Optional<List<NodeId>>> placements = _ -> NO_NODES;

  FoundingFilter(String localSite) {
    this.localSite = localSite;
  }

  /** 0 stands for an unknown founding, and matches every other. */
  public void setFoundingId(long id) {
    foundingId = id;
  }

  /** While set, the replicas of the site's groups neither answer nor start elections. */
  public void setNodeRemoved(boolean isRemoved) {
    isNodeRemoved = isRemoved;
  }

  public void setConfirmed(boolean confirmed) {
    isConfirmed = confirmed;
  }

  /** Says which voters of the global group belong to an earlier founding of their site. */
  public void setGlobalScope(ElectionScope scope) {
    globalScope = scope;
  }

  /**
   * Says to which nodes each partition can have moved. The result is empty while that is unknown.
   */
  public void setPlacements(Function<GroupId, Optional<List<NodeId>>> source) {
    placements = source;
  }

  Optional<List<NodeId>> findPlacedNodes(GroupId group) {
    return group.kind() == GroupKind.PARTITION ? placements.apply(group) : NO_NODES;
  }

  ElectionScope getGlobalScope() {
    return globalScope;
  }

  long getFoundingId() {
    return foundingId;
  }

  boolean isSuspended(GroupId group) {
    return isNodeRemoved && group.kind() != GroupKind.GLOBAL_METADATA;
  }

  /** Returns whether to process the Raft messages of {@code source}. */
  boolean admitSender(NodeId source, long sourceFoundingId) {
    if (!source.site().equals(localSite)) {
      return isConfirmed;
    }
    long localId = foundingId;
    if (!isConfirmed && sourceFoundingId == localId) {
      isConfirmed = true;
    }
    return sourceFoundingId == localId || sourceFoundingId == 0 || localId == 0;
  }
}
