package dev.anabranch.server.replication;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.FetchSegmentRequest;
import dev.anabranch.protocol.replication.ShipRequest;
import dev.anabranch.protocol.replication.ShipResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Pulls the entries without which a partition cannot activate. It does not use the connections of
 * log shipping, whose backlog or failure would otherwise keep the namespace unavailable.
 */
record SegmentFetcher(
    ReplicationSession session, OriginLogs logs, VersionFences fences, LogReceivers receivers) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int SEGMENT_BYTES = 256 << 10;

  /** Completes when this site has committed one further segment of {@code version}, or cannot. */
  CompletableFuture<ShipResponse> fetchNextSegment(String site, String namespaceId, long version) {
    OriginLog log = logs.findLog(namespaceId, version);
    FetchSegmentRequest request =
        FetchSegmentRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setFailoverVersion(version)
            .setCallerSite(session.getLocalSite())
            .setFirstSequence(log == null ? 1 : log.getCommitted().getSequence() + 1)
            .build();
    return session
        .callPeer(site, ReplicationMethods.FETCH_SEGMENT, request, CALL_TIMEOUT)
        .thenComposeAsync(receivers::receiveSegment, session.leader().getLoop());
  }

  CompletableFuture<ShipRequest> readSegment(FetchSegmentRequest request) {
    if (!fences.isAttached(request.getNamespaceId(), request.getCallerSite())) {
      throw new ApiException(
          Code.UNAVAILABLE, "Site " + request.getCallerSite() + " is not known to be attached.");
    }
    OriginLog log = logs.findLog(request.getNamespaceId(), request.getFailoverVersion());
    if (log == null || request.getFirstSequence() > log.getCommitted().getSequence()) {
      throw createMissingEntryError(request);
    }
    long fenceVersion = fences.getDetachedFenceVersion(request.getNamespaceId());
    return log.readSegment(request.getFirstSequence(), SEGMENT_BYTES)
        .thenApply(
            segment -> {
              if (segment.getEntriesCount() == 0
                  || OriginLog.getFirstSequence(segment) > request.getFirstSequence()) {
                throw createMissingEntryError(request);
              }
              return ShipRequest.newBuilder()
                  .setNamespaceId(request.getNamespaceId())
                  .setCompressedSegment(log.compressSegment(segment))
                  .setFenceVersion(fenceVersion)
                  .build();
            });
  }

  private static ApiException createMissingEntryError(FetchSegmentRequest request) {
    return Errors.createNotFound(
        "The log of version %d has no entry %d."
            .formatted(request.getFailoverVersion(), request.getFirstSequence()));
  }
}
