package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What a replica's protocol code uses from outside.
 *
 * @param sender queues a message for a peer. It can be lost, duplicated or reordered.
 * @param trustsDisks whether witnesses can end a recovery without proof
 * @param allowsExclusion whether leaders apply {@link VoterExclusion}
 * @param isDiskSuspect whether the disk is empty, damaged or known to be a copy
 * @param placedNodes the nodes to which the group can have moved, once the site has named them
 * @param defersCampaign whether another voter would be a better leader. It affects only the time of
 *     a pre-election.
 */
public record RaftContext(
    NodeId localNode,
    RaftStorage storage,
    ReplicatedState replicatedState,
    BiConsumer<NodeId, RaftMessage.Builder> sender,
    NodeClock clock,
    RandomGenerator random,
    boolean trustsDisks,
    BooleanSupplier allowsExclusion,
    BooleanSupplier isDiskSuspect,
    Supplier<Optional<List<NodeId>>> placedNodes,
    BooleanSupplier defersCampaign) {}
