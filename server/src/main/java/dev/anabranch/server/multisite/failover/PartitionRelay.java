package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.RelayedPartitionCall;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the partitions of one site of a graceful failover, also through its other site. Those two
 * sites need a link anyway, so the global leader has to reach only one of them.
 */
record PartitionRelay(FailoverContext context) {
  /** Served by a site's metadata leader. */
  static final PeerMethod<RelayedPartitionCall, PartitionStatus> METHOD =
      new PeerMethod<>(
          "failover.relay",
          TrafficClass.CONTROL,
          RelayedPartitionCall.parser(),
          PartitionStatus.parser());

  /** Sends the idempotent {@code call} on both routes. Fails only if both fail. */
  CompletableFuture<PartitionStatus> callPartition(RelayedPartitionCall call, String relaySite) {
    CompletableFuture<PartitionStatus> directCall = callDirectly(call);
    String localSite = context.getLocalSite();
    if (localSite.equals(call.getSite())
        || localSite.equals(relaySite)
        || context.cache().getFormatVersion() < FormatVersions.VERSION_4) {
      return directCall;
    }
    Duration timeout = Duration.ofMillis(call.getTimeoutMillis());
    CompletableFuture<PartitionStatus> relayedCall =
        context.router().callLeader(relaySite, GroupId.SITE_METADATA, METHOD, call, timeout);
    return directCall
        .exceptionallyCompose(_ -> relayedCall)
        .applyToEither(relayedCall.exceptionallyCompose(_ -> directCall), status -> status);
  }

  CompletableFuture<PartitionStatus> callDirectly(RelayedPartitionCall call) {
    ReplicationControl control = new ReplicationControl(context.router());
    Duration timeout = Duration.ofMillis(call.getTimeoutMillis());
    return switch (call.getRequestCase()) {
      case GET_STATUS ->
          control.getStatusWithoutActivations(
              call.getSite(),
              call.getPartitionIndex(),
              call.getGetStatus().getNamespaceId(),
              timeout);
      case WRITE_PAUSE ->
          control.pauseAndDrain(
              call.getSite(), call.getPartitionIndex(), call.getWritePause(), timeout);
      case REQUEST_NOT_SET ->
          throw Errors.createInvalidArgument("The relayed call has no request.");
    };
  }
}
