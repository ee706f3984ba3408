package dev.anabranch.server.node.warmup;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.cluster.transport.TrafficClass;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Connects nodes of one process, each with one data loop, without sockets. Thread-safe. */
public final class InMemoryNetwork {
  private final Map<NodeId, PeerNetwork.Receiver> receiversByNode = new ConcurrentHashMap<>();

  /** Returns the network of {@code node}, which receives frames on the loops of {@code runtime}. */
  public PeerNetwork createEndpoint(NodeId node, NodeRuntime runtime) {
    return new PeerNetwork() {
      @Override
      public void start(Receiver receiver) {
        receiversByNode.put(node, new LoopReceiver(runtime, receiver));
      }

      @Override
      public boolean send(
          NodeId target, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
        Receiver receiver = receiversByNode.get(target);
        if (receiver == null) {
          return false;
        }
        receiver.receiveFrame(node, trafficClass, stripeIndex, frame);
        return true;
      }

      @Override
      public void close() {
        receiversByNode.remove(node);
      }
    };
  }

  private record LoopReceiver(NodeRuntime runtime, PeerNetwork.Receiver target)
      implements PeerNetwork.Receiver {
    @Override
    public void receiveFrame(
        NodeId source, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
      getLoop(trafficClass)
          .execute(() -> target.receiveFrame(source, trafficClass, stripeIndex, frame));
    }

    @Override
    public void handleDisconnect(NodeId peer, TrafficClass trafficClass) {
      getLoop(trafficClass).execute(() -> target.handleDisconnect(peer, trafficClass));
    }

    private EventLoop getLoop(TrafficClass trafficClass) {
      return trafficClass == TrafficClass.CONTROL
          ? runtime.getControlLoop()
          : runtime.getDataLoops().getFirst();
    }
  }
}
