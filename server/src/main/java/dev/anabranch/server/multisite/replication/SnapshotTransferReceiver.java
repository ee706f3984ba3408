package dev.anabranch.server.multisite.replication;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import dev.anabranch.protocol.replication.SnapshotAdmission;
import dev.anabranch.protocol.replication.SnapshotTransferId;
import dev.anabranch.protocol.replication.SnapshotTransferPage;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import dev.anabranch.protocol.replication.SnapshotTransferResponse;
import dev.anabranch.server.partition.store.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Admits one {@link SnapshotTransferSender} per namespace, and stages its pages. */
final class SnapshotTransferReceiver {
  private final ReplicationSession session;
  private final OriginLogs logs;
  private final SnapshotApplier applier;
  private final StagedSnapshots stagedSnapshots;
  private final long sessionId;
  private final List<CompletableFuture<Void>> pagesInProgress = new ArrayList<>();
  private final Map<String, SnapshotPageQueue> queuesByNamespace = new TreeMap<>();

  SnapshotTransferReceiver(
      ReplicationSession session,
      OriginLogs logs,
      SnapshotApplier applier,
      StagedSnapshots stagedSnapshots,
      long sessionId) {
    this.session = session;
    this.logs = logs;
    this.applier = applier;
    this.stagedSnapshots = stagedSnapshots;
    this.sessionId = sessionId;
  }

  CompletableFuture<SnapshotTransferResponse> receivePage(SnapshotTransferRequest request) {
    if (request.getPageIndex() == 0) {
      return admitTransfer(request.getNamespaceId(), request.getTransferId());
    }
    long startNanos = session.getMonotonicNanos();
    return getQueue(request)
        .addPage(request)
        .thenCompose(
            _ -> confirmAndRespond(request.getNamespaceId(), SnapshotTransferResponse.newBuilder()))
        .thenApply(
            response ->
                response.toBuilder()
                    .setProcessingNanos(session.getMonotonicNanos() - startNanos)
                    .build());
  }

  CompletableFuture<Empty> receiveKeepalive(SnapshotTransferRequest request) {
    getQueue(request).resetIdleTimeout();
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  void close() {
    List.copyOf(queuesByNamespace.values()).forEach(SnapshotPageQueue::close);
    for (CompletableFuture<Void> stored : List.copyOf(pagesInProgress)) {
      stored.completeExceptionally(Failures.createSessionClosedError());
    }
  }

  private SnapshotPageQueue getQueue(SnapshotTransferRequest request) {
    if (!isAdmitted(request)) {
      throw SnapshotPageQueue.createEndedError();
    }
    return requireNonNull(queuesByNamespace.get(request.getNamespaceId()));
  }

  private boolean isAdmitted(SnapshotTransferRequest request) {
    SnapshotPageQueue queue = queuesByNamespace.get(request.getNamespaceId());
    return queue != null && queue.getTransferId().equals(request.getTransferId());
  }

  private CompletableFuture<SnapshotTransferResponse> admitTransfer(
      String namespaceId, SnapshotTransferId transferId) {
    SnapshotTransferResponse.Builder response = SnapshotTransferResponse.newBuilder();
    SnapshotPageQueue current = queuesByNamespace.get(namespaceId);
    if (logs.isApplyingSnapshot(namespaceId)
        || (current != null && !current.isReplaceableBy(transferId))) {
      return confirmAndRespond(
          namespaceId, response.setAdmission(SnapshotAdmission.SNAPSHOT_ADMISSION_BUSY));
    }
    if (current != null) {
      current.close();
    }
    queuesByNamespace.put(
        namespaceId,
        new SnapshotPageQueue(
            session,
            transferId,
            this::storePage,
            queue -> queuesByNamespace.remove(namespaceId, queue)));
    response.setAdmission(SnapshotAdmission.SNAPSHOT_ADMISSION_GRANTED);
    return confirmAndRespond(
        namespaceId, response.setProgress(stagedSnapshots.getProgress(namespaceId)));
  }

  private CompletableFuture<Void> storePage(SnapshotTransferRequest request) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    pagesInProgress.removeIf(CompletableFuture::isDone);
    pagesInProgress.add(stored);
    session.continueWith(
        applier.decodePage(request.getCompressedPage()),
        page -> storeDecodedPage(request, page, stored),
        stored::completeExceptionally);
    return stored;
  }

  private void storeDecodedPage(
      SnapshotTransferRequest request, SnapshotTransferPage page, CompletableFuture<Void> stored) {
    if (page.hasSessionId() && page.getSessionId() != sessionId) {
      stored.completeExceptionally(Failures.createSessionClosedError());
    } else if (isAdmitted(request) && stagedSnapshots.tryAddPage(request, page)) {
      stored.complete(null);
    } else {
      stored.completeExceptionally(SnapshotPageQueue.createEndedError());
    }
  }

  private CompletableFuture<SnapshotTransferResponse> confirmAndRespond(
      String namespaceId, SnapshotTransferResponse.Builder response) {
    response.setSessionId(sessionId);
    logs.listLogs(namespaceId).forEach(log -> response.addWatermarks(log.getStaged()));
    return session.leader().confirmLeadership().thenApply(confirmed -> response.build());
  }
}
