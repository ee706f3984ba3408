package dev.anabranch.server.matching;

import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.Transport;
import java.util.List;

/** The node's services that the per-queue objects share. */
record MatchingContext(
    NodeRuntime runtime, Topology topology, Transport transport, RendezvousSelector selector) {
  long getNowNanos() {
    return runtime.getClock().getMonotonicNanos();
  }

  /** Returns the loop that runs the queue's timers and owns its rendezvous state. */
  EventLoop getLoop(QueueKey queue) {
    return runtime.getDataLoops().get(getLoopIndex(queue));
  }

  int getLoopIndex(QueueKey queue) {
    List<EventLoop> loops = runtime.getDataLoops();
    return Math.floorMod(queue.hashCode(), loops.size());
  }
}
