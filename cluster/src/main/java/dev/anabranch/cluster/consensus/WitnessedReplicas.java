package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.consensus.witness.DiskWitness;
import dev.anabranch.cluster.transport.NodeId;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The replicas of all loops, as the {@link DiskWitness} sees them. */
record WitnessedReplicas(List<ReplicaLoop> replicaLoops) implements DiskWitness.Replicas {
  @Override
  public NavigableSet<NodeId> getMembers() {
    NavigableSet<NodeId> members = new TreeSet<>();
    streamStatuses().forEach(status -> members.addAll(status.voters()));
    return members;
  }

  @Override
  public boolean hasRecoveringReplica() {
    return streamStatuses().anyMatch(ReplicaStatus::recovering);
  }

  @Override
  public void trustIncarnation(long incarnationId) {
    for (ReplicaLoop loop : replicaLoops) {
      loop.getLoop()
          .execute(
              () -> loop.getReplicas().forEach(replica -> replica.trustIncarnation(incarnationId)));
    }
  }

  private Stream<ReplicaStatus> streamStatuses() {
    return replicaLoops.stream().flatMap(ReplicaLoop::streamStatuses);
  }
}
