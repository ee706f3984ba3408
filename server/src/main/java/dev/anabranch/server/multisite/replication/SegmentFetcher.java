package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.AwaitSegmentRequest;
import dev.anabranch.protocol.replication.FetchSegmentRequest;
import dev.anabranch.protocol.replication.ShipRequest;
import dev.anabranch.protocol.replication.ShipResponse;
import dev.anabranch.server.multisite.replication.BacklogWindow.Permit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Pulls the entries without which a partition cannot activate. It does not use the connections of
 * log shipping, whose backlog or failure would otherwise keep the namespace unavailable.
 */
final class SegmentFetcher {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int SEGMENT_BYTES = 256 << 10;

  /** A larger segment is discarded, and fetched again once memory is reserved for it. */
  private static final int MAX_UNRESERVED_SEGMENT_BYTES = 768 << 10;

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final VersionFences fences;
  private final LogReceivers receivers;
  private final BacklogWindow window;
  private boolean wasLastSegmentLarge;

  SegmentFetcher(
      ReplicationSession session, OriginLogs logs, VersionFences fences, LogReceivers receivers) {
    this.session = session;
    this.logs = logs;
    this.fences = fences;
    this.receivers = receivers;
    this.window =
        new BacklogWindow(
            session, session.context().getBudgets(session.getLocalSite()).backlogMemory());
  }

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
    if (wasLastSegmentLarge) {
      return fetchLargeSegment(site, request);
    }
    return callFetch(
        site,
        request,
        segment ->
            wasLastSegmentLarge
                ? fetchLargeSegment(site, request)
                : receivers.receiveSegment(segment));
  }

  void close() {
    window.close();
  }

  private CompletableFuture<ShipResponse> fetchLargeSegment(
      String site, FetchSegmentRequest request) {
    CompletableFuture<Permit> grant = new CompletableFuture<>();
    window.acquirePermit(grant::complete);
    return grant.thenCompose(
        permit ->
            callFetch(site, request, segment -> storeLargeSegment(request, segment, permit))
                .whenCompleteAsync((_, _) -> permit.releaseBytes(), session.leader().getLoop()));
  }

  private CompletableFuture<ShipResponse> callFetch(
      String site,
      FetchSegmentRequest request,
      Function<ShipRequest, CompletableFuture<ShipResponse>> handler) {
    return session
        .callPeer(site, ReplicationMethods.FETCH_SEGMENT, request, CALL_TIMEOUT)
        .thenComposeAsync(
            segment -> {
              wasLastSegmentLarge = getByteCount(segment) > MAX_UNRESERVED_SEGMENT_BYTES;
              return handler.apply(segment);
            },
            session.leader().getLoop());
  }

  private CompletableFuture<ShipResponse> storeLargeSegment(
      FetchSegmentRequest request, ShipRequest segment, Permit permit) {
    permit.setByteCount(getByteCount(segment));
    return receivers
        .receiveSegment(segment)
        .thenCompose(response -> awaitStored(request, response));
  }

  private CompletableFuture<ShipResponse> awaitStored(
      FetchSegmentRequest request, ShipResponse response) {
    if (!response.getQueued()) {
      return CompletableFuture.completedFuture(response);
    }
    AwaitSegmentRequest queuedSegment =
        AwaitSegmentRequest.newBuilder()
            .setNamespaceId(request.getNamespaceId())
            .setFailoverVersion(request.getFailoverVersion())
            .setLastSequence(request.getFirstSequence())
            .build();
    return receivers.awaitSegment(queuedSegment).thenCompose(next -> awaitStored(request, next));
  }

  private static long getByteCount(ShipRequest segment) {
    return MessageCodec.getDecompressedSize(segment.getCompressedSegment());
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
