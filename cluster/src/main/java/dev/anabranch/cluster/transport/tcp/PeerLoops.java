package dev.anabranch.cluster.transport.tcp;

import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.transport.DataStripes;
import dev.anabranch.cluster.transport.TrafficClass;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each connection to the loop that produces and consumes its frames, so that no frame needs
 * a wake-up of a second thread. Large transfers have threads of their own, where they delay neither
 * leases nor commits. See journal/socket-loops.md.
 */
final class PeerLoops {
  private final EventLoop controlLoop;
  private final List<EventLoop> dataLoops;
  private final EventLoopGroup transferLoops;

  private volatile @Nullable EventLoopGroup clientLoops;

  PeerLoops(ThreadedRuntime runtime, int transferThreadCount) {
    controlLoop = runtime.getControlSocketLoop();
    dataLoops = runtime.getDataSocketLoops();
    transferLoops = runtime.startSocketLoops("peer-network", transferThreadCount);
  }

  /** Returns the loops that accept connections and read their preambles. */
  EventLoopGroup getAcceptLoops() {
    return transferLoops;
  }

  void setClientLoops(EventLoopGroup loops) {
    clientLoops = loops;
  }

  /** The caller dials a forwarding stripe. */
  EventLoop selectDialingLoop(TrafficClass trafficClass, int stripeIndex) {
    EventLoopGroup loops = clientLoops;
    return loops != null
            && trafficClass == TrafficClass.DATA
            && DataStripes.isForwardingStripe(stripeIndex)
        ? loops.next()
        : selectLoop(trafficClass, stripeIndex);
  }

  EventLoop selectLoop(TrafficClass trafficClass, int stripeIndex) {
    return switch (trafficClass) {
      case CONTROL -> controlLoop;
      case DATA -> dataLoops.get(DataStripes.getLoopIndex(stripeIndex) % dataLoops.size());
      case REPLICATION, BULK -> transferLoops.next();
    };
  }
}
