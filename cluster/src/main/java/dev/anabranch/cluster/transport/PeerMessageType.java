package dev.anabranch.cluster.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A one-way message between nodes. {@code name} is part of the peer format. */
public record PeerMessageType<M extends MessageLite>(
    String name, TrafficClass trafficClass, Parser<M> parser) {}
