package dev.anabranch.server.node;

import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.server.objectstore.ObjectStores;
import dev.anabranch.server.partition.context.PartitionOptions;

/**
 * What a {@link Node} runs on, and the buffer sizes that suit it: real in a server process, virtual
 * in the simulator.
 *
 * @param maxFormatVersion the highest format version that the node offers to its deployment
 */
public record NodeEnvironment(
    NodeRuntime runtime,
    Disk disk,
    KeyValueStore store,
    PeerNetwork network,
    ObjectStores objectStores,
    ConsensusOptions consensusOptions,
    PartitionOptions partitionOptions,
    int maxFormatVersion) {}
