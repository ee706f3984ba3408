package dev.anabranch.server.leader.matching;

import dev.anabranch.protocol.matching.TaskHint;

/**
 * An eviction task that was sent to a worker.
 *
 * @param claim the claim of the poll that received it
 * @param hint the task that waits for the confirmation
 * @param epoch names the run and the failover versions
 */
record Eviction(String token, EvictionTaskKind kind, PollClaim claim, TaskHint hint, String epoch) {
  CachedWorkflow getWorkflow() {
    return CachedWorkflow.fromPoller(claim.getPoller(), hint);
  }
}
