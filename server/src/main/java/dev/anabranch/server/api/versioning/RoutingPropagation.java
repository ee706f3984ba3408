package dev.anabranch.server.api.versioning;

import static io.temporal.api.enums.v1.RoutingConfigUpdateState.ROUTING_CONFIG_UPDATE_STATE_COMPLETED;
import static io.temporal.api.enums.v1.RoutingConfigUpdateState.ROUTING_CONFIG_UPDATE_STATE_IN_PROGRESS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.namespace.DirectoryRevision;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.DirectoryCache;
import io.temporal.api.enums.v1.RoutingConfigUpdateState;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Finds out whether the active site routes tasks by the latest revision of a worker deployment. */
final class RoutingPropagation {
  private static final PeerMethod<Empty, DirectoryRevision> GET_REVISION =
      new PeerMethod<>(
          "versioning.revision", TrafficClass.DATA, Empty.parser(), DirectoryRevision.parser());
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Transport transport;
  private final Topology topology;

  RoutingPropagation(Transport transport, Topology topology, DirectoryCache directory) {
    this.transport = transport;
    this.topology = topology;
    transport.register(
        GET_REVISION,
        (_, _) ->
            completedFuture(
                DirectoryRevision.newBuilder()
                    .setRevision(directory.getSnapshot().getRevision())
                    .build()));
  }

  /**
   * The update is complete if some node of the active site answers, and each that does has {@code
   * revision}.
   */
  CompletableFuture<RoutingConfigUpdateState> getUpdateState(
      NamespaceRecord namespace, long revision) {
    return Futures.collectAll(
            topology.getNodes(namespace.getActiveSite()).stream().map(this::readRevision).toList())
        .thenApply(
            revisions -> revisions.stream().flatMapToLong(OptionalLong::stream).min().orElse(0))
        .thenApply(
            lowestRevision ->
                lowestRevision >= revision
                    ? ROUTING_CONFIG_UPDATE_STATE_COMPLETED
                    : ROUTING_CONFIG_UPDATE_STATE_IN_PROGRESS);
  }

  private CompletableFuture<OptionalLong> readRevision(NodeId node) {
    return transport
        .call(node, GET_REVISION, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .handle(
            (response, failure) ->
                failure == null ? OptionalLong.of(response.getRevision()) : OptionalLong.empty());
  }
}
