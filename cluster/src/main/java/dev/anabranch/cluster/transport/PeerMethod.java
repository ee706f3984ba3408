package dev.anabranch.cluster.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A request and its response between nodes. {@code name} is part of the peer format. */
public record PeerMethod<Q extends MessageLite, R extends MessageLite>(
    String name, TrafficClass trafficClass, Parser<Q> requestParser, Parser<R> responseParser) {}
