package dev.anabranch.server.replication;

import com.google.protobuf.Empty;
import com.google.rpc.Code;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.SnapshotAdmission;
import dev.anabranch.protocol.replication.SnapshotTransferId;
import dev.anabranch.protocol.replication.SnapshotTransferPage;
import dev.anabranch.protocol.replication.SnapshotTransferProgress;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import dev.anabranch.protocol.replication.SnapshotTransferResponse;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.SerializedTransition;
import dev.anabranch.server.store.Failures;
import dev.anabranch.server.store.PartitionTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Stores the pages of a {@link SnapshotTransferSender}, and adopts its watermarks after the last
 * one.
 */
final class SnapshotTransferReceiver {
  private final ReplicationSession session;
  private final OriginLogs logs;
  private final TransitionSink sink;
  private final Consumer<OriginLog> skipListener;
  private final long sessionId;
  private final List<CompletableFuture<Void>> pagesInProgress = new ArrayList<>();
  private final Map<String, SnapshotPageQueue> queuesByNamespace = new TreeMap<>();

  SnapshotTransferReceiver(
      ReplicationSession session,
      OriginLogs logs,
      TransitionSink sink,
      long sessionId,
      Consumer<OriginLog> skipListener) {
    this.session = session;
    this.logs = logs;
    this.sink = sink;
    this.skipListener = skipListener;
    this.sessionId = sessionId;
  }

  CompletableFuture<SnapshotTransferResponse> receivePage(SnapshotTransferRequest request) {
    if (request.hasTransferId() && request.getPageIndex() == 0) {
      return admitTransfer(request.getNamespaceId(), request.getTransferId());
    }
    CompletableFuture<Void> stored =
        request.hasTransferId() ? getQueue(request).addPage(request) : storePage(request);
    return stored.thenCompose(
        _ -> confirmAndRespond(request.getNamespaceId(), SnapshotTransferResponse.newBuilder()));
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
    SnapshotPageQueue queue = queuesByNamespace.get(request.getNamespaceId());
    if (queue == null || !queue.getTransferId().equals(request.getTransferId())) {
      throw SnapshotPageQueue.createEndedError();
    }
    return queue;
  }

  private CompletableFuture<SnapshotTransferResponse> admitTransfer(
      String namespaceId, SnapshotTransferId transferId) {
    SnapshotTransferResponse.Builder response = SnapshotTransferResponse.newBuilder();
    SnapshotPageQueue current = queuesByNamespace.get(namespaceId);
    if (current != null) {
      if (!current.isReplaceableBy(transferId)) {
        return confirmAndRespond(
            namespaceId, response.setAdmission(SnapshotAdmission.SNAPSHOT_ADMISSION_BUSY));
      }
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
    return session
        .leader()
        .read(reader -> readProgress(reader, namespaceId))
        .thenCompose(progress -> confirmAndRespond(namespaceId, response.setProgress(progress)));
  }

  private static SnapshotTransferProgress readProgress(KeyValueReader reader, String namespaceId) {
    byte[] row = reader.get(buildProgressKey(namespaceId));
    return row == null
        ? SnapshotTransferProgress.getDefaultInstance()
        : MessageCodec.parseMessage(SnapshotTransferProgress.parser(), row);
  }

  private static byte[] buildProgressKey(String namespaceId) {
    return PartitionTable.SNAPSHOT_PROGRESS.startKey().addString(namespaceId).build();
  }

  private CompletableFuture<Void> storePage(SnapshotTransferRequest request) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    pagesInProgress.removeIf(CompletableFuture::isDone);
    pagesInProgress.add(stored);
    session.continueWith(
        session.computeInBackground(
            () ->
                MessageCodec.decompressMessage(
                    SnapshotTransferPage.parser(), request.getCompressedPage())),
        page -> storeDecodedPage(request.getNamespaceId(), page, stored),
        stored::completeExceptionally);
    return stored;
  }

  private void storeDecodedPage(
      String namespaceId, SnapshotTransferPage page, CompletableFuture<Void> stored) {
    if (page.hasSessionId() && page.getSessionId() != sessionId) {
      stored.completeExceptionally(Failures.createSessionClosedError());
      return;
    }
    sink.prefetchWorkflows(namespaceId, page.getTransitionsList());
    session.continueWith(
        page.hasListing()
            ? sink.removeUnlistedWorkflows(namespaceId, page.getListing())
            : CompletableFuture.<Void>completedFuture(null),
        _ -> storeFrom(0, namespaceId, page, stored),
        stored::completeExceptionally);
  }

  private void storeFrom(
      int startIndex,
      String namespaceId,
      SnapshotTransferPage page,
      CompletableFuture<Void> stored) {
    for (int index = startIndex; index < page.getTransitionsCount(); index++) {
      Transition transition = page.getTransitions(index);
      switch (sink.storeReplicatedTransition(
          namespaceId, SerializedTransition.serializeMessage(transition))) {
        case TransitionSink.StoreResult.Stored _ -> {}
        case TransitionSink.StoreResult.ParentMissing _ -> {
          stored.completeExceptionally(
              new ApiException(
                  Code.ABORTED,
                  "The snapshot lacks a parent transition of workflow "
                      + transition.getWorkflowId()));
          return;
        }
        case TransitionSink.StoreResult.Deferred(CompletableFuture<?> ready) -> {
          int deferredIndex = index;
          session.continueWith(
              ready,
              value -> storeFrom(deferredIndex, namespaceId, page, stored),
              stored::completeExceptionally);
          return;
        }
      }
    }
    for (LogDescriptor snapshotLog : page.getLogsList()) {
      long version = snapshotLog.getTrimmedThrough().getFailoverVersion();
      OriginLog log = logs.getOrCreateLog(namespaceId, version);
      log.skipTo(snapshotLog);
      skipListener.accept(log);
    }
    if (page.hasProgress()) {
      session.leader().put(buildProgressKey(namespaceId), page.getProgress().toByteArray());
    } else if (page.getLogsCount() > 0) {
      session.leader().delete(buildProgressKey(namespaceId));
    }
    stored.complete(null);
  }

  private CompletableFuture<SnapshotTransferResponse> confirmAndRespond(
      String namespaceId, SnapshotTransferResponse.Builder response) {
    response.setSessionId(sessionId);
    logs.listLogs(namespaceId).forEach(log -> response.addWatermarks(log.getStaged()));
    return session.leader().confirmLeadership().thenApply(confirmed -> response.build());
  }
}
