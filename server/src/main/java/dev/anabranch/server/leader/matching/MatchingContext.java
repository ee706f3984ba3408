package dev.anabranch.server.leader.matching;

import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskKind;
import dev.anabranch.protocol.namespace.TaskQueueSettings;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.namespace.NamespaceDirectory;

/** The node's services that the per-queue objects share. */
record MatchingContext(
    NodeRuntime runtime,
    Topology topology,
    Transport transport,
    NamespaceAuthority authority,
    NamespaceDirectory directory,
    GroupRouter router,
    RendezvousSelector selector,
    OverdueQueues overdueQueues,
    BacklogPacer backlogPacer) {
  /**
   * Nodes at their peak throughput measured 65 to 95%, because their threads wait for each other.
   */
  private static final double SATURATED_UTILIZATION = 0.7;

  /** Returns whether this node holds the lease under which {@code task} was started (R1). */
  boolean holdsLease(String namespaceId, StartedTask task) {
    return authority.getAuthority(namespaceId) instanceof Authority.Active active
        && (task.getKind() == TaskKind.TASK_KIND_QUERY
            || TaskTokens.parseToken(task.getTaskToken())
                    .getStartTransitionId()
                    .getFailoverVersion()
                == active.version());
  }

  TaskQueueSettings getSettings(QueueKey queue) {
    return directory.getQueueSettings(queue.namespaceId(), queue.name(), queue.isActivityQueue());
  }

  /** Sends {@code message} to every node of the site, this one included. */
  <T extends MessageLite> void sendToSite(PeerMessageType<T> type, T message) {
    for (NodeId node : topology.getNodes(topology.getLocalNode().site())) {
      transport.send(node, type, message);
    }
  }

  boolean isSaturated() {
    return runtime.getUtilization() >= SATURATED_UTILIZATION;
  }

  long getNowNanos() {
    return runtime.getClock().getMonotonicNanos();
  }

  /** Returns the loop that runs the queue's timers and owns its rendezvous state. */
  EventLoop getLoop(QueueKey queue) {
    return runtime.getDataLoops().get(getLoopIndex(queue));
  }

  int getLoopIndex(QueueKey queue) {
    return Math.floorMod(queue.removeVersion().hashCode(), runtime.getDataLoops().size());
  }
}
