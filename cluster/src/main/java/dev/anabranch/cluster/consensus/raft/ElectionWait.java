package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import java.util.List;

/**
 * The reasons why a voter's group elects no leader.
 *
 * @param silentVoters the voters that take no part in its elections
 * @param emptyVoters the voters whose replicas were created empty
 */
public record ElectionWait(List<NodeId> silentVoters, List<NodeId> emptyVoters) {}
