package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerAdmission;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.transport.NodeGeneration;
import dev.anabranch.protocol.transport.NodeIdentity;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's ID, and the check of its peers' IDs. Apart from {@link PeerAdmission}, call it on the
 * control loop.
 *
 * <p>A site removes the ID of a node that is dead, drained or removed, once none of its groups has
 * the node as a member. Every copy of that node's disk has the same ID, so the handshake keeps the
 * copy's replicas, and any group that several copies form, away from the site.
 *
 * <p>The hellos also tell a node that its own ID is removed. It suspends its replicas at once. It
 * deletes them and takes the next generation of its name only if the peer leads the site, or if the
 * site needs that name again: any other peer can be the last disk of a site that is lost.
 *
 * <p>A copy with a valid ID can have joined the group of removed ones. So a node also deletes each
 * replica of which most voters are removed, before it admits the peer that shows that. Such a
 * replica has nothing that the current voters lack.
 */
final class LocalIdentity implements PeerAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(LocalIdentity.class);

  /** Below the liveness timeout, after which a site can remove the ID of a running process. */
  private static final Duration ACCEPTANCE_LIFETIME = Duration.ofMillis(1_500);

  private final NodeRuntime runtime;
  private final ClusterView view;
  private final NodeId localNode;
  private final ReplicaHost replicaHost;
  private final SiteStateFile stateFile;
  private final BooleanSupplier isMetadataLeader;
  private final BooleanSupplier hasLease;
  private final boolean hasServedAfterRemoval;
  private volatile NodeIdentity identity = NodeIdentity.getDefaultInstance();
  private volatile NodeIdentity leaderIdentity = NodeIdentity.getDefaultInstance();

  /** A replica that catches up from the start of its log has the removed voters again. */
  private volatile boolean hasDroppedReplicas;

  private long acceptanceExpiryNanos;
  private boolean isRemoved;
  private boolean isHandlingRemoval;

  LocalIdentity(
      NodeRuntime runtime,
      ClusterView view,
      ReplicaHost replicaHost,
      SiteStateFile stateFile,
      BooleanSupplier isMetadataLeader,
      BooleanSupplier hasLease)
      throws IOException {
    this.runtime = runtime;
    this.view = view;
    this.localNode = view.getLocalNode();
    this.replicaHost = replicaHost;
    this.stateFile = stateFile;
    this.isMetadataLeader = isMetadataLeader;
    this.hasLease = hasLease;
    this.hasServedAfterRemoval = stateFile.hasServedAfterRemoval();
    this.acceptanceExpiryNanos = runtime.getClock().getMonotonicNanos();
    publishIdentity(NodeIdentity.newBuilder().setProcessId(runtime.getRandom().nextLong() | 1));
  }

  @Override
  public NodeIdentity getLocalIdentity() {
    return isMetadataLeader.getAsBoolean() ? leaderIdentity : identity;
  }

  @Override
  public @Nullable String checkIdentity(NodeId peer, NodeIdentity remote) {
    NodeIdentity local = identity;
    if (local.getFoundingId() == 0 || local.getFoundingId() != remote.getFoundingId()) {
      // An empty node must learn the site state, and one of another founding that it is one.
      return null;
    }
    if (NodeGenerations.isRemoved(local.getGenerationsMap(), peer.name(), remote)) {
      return "generation %d of node %s has been removed from its site"
          .formatted(remote.getGeneration(), peer);
    }
    if (!NodeGenerations.containsRemovals(remote.getGenerationsMap(), local.getGenerationsMap())) {
      return NodeGenerations.containsRemovals(local.getGenerationsMap(), remote.getGenerationsMap())
          ? null
          : "%s and %s have removed different nodes, so one of them descends from disk copies; empty its data directory"
              .formatted(peer, localNode);
    }
    if (isLocalIdRemoved(remote) || !listOutdatedGroups(remote).isEmpty()) {
      runtime.getControlLoop().execute(() -> handleRemovals(peer, remote));
      return "the site has removed the ID of %s, or those of most voters of one of its replicas"
          .formatted(localNode);
    }
    return null;
  }

  private boolean isLocalIdRemoved(NodeIdentity remote) {
    return NodeGenerations.isRemoved(remote.getGenerationsMap(), localNode.name(), identity);
  }

  /** Returns the groups whose local replicas can have followed a majority of removed nodes. */
  private List<GroupId> listOutdatedGroups(NodeIdentity remote) {
    Set<String> removedNames =
        NodeGenerations.listUnknownRemovals(
            identity.getGenerationsMap(), remote.getGenerationsMap());
    if (removedNames.isEmpty() || hasDroppedReplicas) {
      return List.of();
    }
    Predicate<NodeId> isRemovedNode =
        node -> node.site().equals(localNode.site()) && removedNames.contains(node.name());
    return replicaHost.getStatuses().stream()
        .filter(
            status ->
                2 * status.voters().stream().filter(isRemovedNode).count() > status.voters().size())
        .map(ReplicaStatus::group)
        .toList();
  }

  /** Returns whether a peer has shown that this node's ID is removed. */
  boolean isRemoved() {
    return isRemoved;
  }

  /** Takes the generation in {@code state}, which is from this node's disk or has admitted it. */
  void adoptState(SiteState state) {
    long generation =
        NodeGenerations.getGeneration(state.getGenerationsMap(), localNode.name()).getNumber();
    publishIdentity(
        identity.toBuilder()
            .setFoundingId(state.getFoundingId())
            .setGeneration(generation)
            .clearGenerations()
            .putAllGenerations(state.getGenerationsMap()));
    replicaHost.getFoundingFilter().setFoundingId(state.getFoundingId());
  }

  /** Records that a confirmed metadata leader has accepted the heartbeat from {@code sendNanos}. */
  void recordAcceptance(long sendNanos) {
    acceptanceExpiryNanos = sendNanos + ACCEPTANCE_LIFETIME.toNanos();
  }

  private void handleRemovals(NodeId peer, NodeIdentity remote) {
    boolean isLocalIdRemoved = isLocalIdRemoved(remote);
    List<GroupId> outdatedGroups = listOutdatedGroups(remote);
    if (isHandlingRemoval || (!isLocalIdRemoved && outdatedGroups.isEmpty())) {
      return;
    }
    setRemoved(isRemoved || isLocalIdRemoved);
    NodeGeneration next =
        NodeGenerations.getGeneration(remote.getGenerationsMap(), localNode.name());
    boolean isInSecondGroup =
        acceptanceExpiryNanos - runtime.getClock().getMonotonicNanos() > 0
            && (isLocalIdRemoved || outdatedGroups.contains(GroupId.SITE_METADATA));
    if (hasServedAfterRemoval || (isInSecondGroup && hasLease.getAsBoolean())) {
      isHandlingRemoval = true;
      stateFile.markServedAfterRemoval(
          () ->
              haltNode(
                  peer,
                  "both sets of nodes can have acknowledged writes; stop one of them, and empty its data directories"));
    } else if (isInSecondGroup) {
      haltNode(peer, "start this node again, and it deletes its replicas and joins the site");
    } else if (!isRemoved) {
      dropReplicas(outdatedGroups, identity.getGeneration());
    } else if (isLocalIdRemoved && (remote.getMetadataLeader() || next.getUsed())) {
      dropReplicas(view.getSiteGroups(), next.getNumber());
    }
  }

  private void haltNode(NodeId peer, String remedy) {
    String reason =
        "this data directory is an old copy that has formed a second site %s with other copies: node %s shows that its ID was removed; %s"
            .formatted(localNode.site(), peer.name(), remedy);
    runtime.halt(reason, new IllegalStateException(reason));
  }

  /** Continues with {@code generation} once the deletion of {@code groups} is durable. */
  private void dropReplicas(List<GroupId> groups, long generation) {
    LOG.info(
        "This node deletes its replicas from before the removal of node IDs, and continues with generation {}",
        generation);
    isHandlingRemoval = true;
    CompletableFuture<?>[] drops =
        replicaHost.getStatuses().stream()
            .map(ReplicaStatus::group)
            .filter(groups::contains)
            .map(
                group ->
                    replicaHost
                        .dropDivergedReplica(group)
                        .thenRun(() -> view.removeReplicaStatus(group)))
            .toArray(CompletableFuture[]::new);
    Futures.logUnexpectedFailure(
        CompletableFuture.allOf(drops)
            .thenRunAsync(
                () -> {
                  publishIdentity(
                      identity.toBuilder()
                          .setGeneration(Math.max(generation, identity.getGeneration())));
                  hasDroppedReplicas = true;
                  isHandlingRemoval = false;
                  setRemoved(false);
                },
                runtime.getControlLoop()));
  }

  private void setRemoved(boolean removed) {
    isRemoved = removed;
    replicaHost.getFoundingFilter().setNodeRemoved(removed);
  }

  private void publishIdentity(NodeIdentity.Builder builder) {
    identity = builder.build();
    leaderIdentity = builder.setMetadataLeader(true).build();
  }
}
