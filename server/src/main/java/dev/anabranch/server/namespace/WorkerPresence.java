package dev.anabranch.server.namespace;

import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;

/** The peer call by which a failover learns whether a site has workers. */
public final class WorkerPresence {
  /** Served by every node: whether it holds a poll of the namespace with the given ID. */
  public static final PeerMethod<StringValue, BoolValue> HAS_POLLS =
      new PeerMethod<>(
          "namespace.has-polls", TrafficClass.DATA, StringValue.parser(), BoolValue.parser());

  private WorkerPresence() {}
}
