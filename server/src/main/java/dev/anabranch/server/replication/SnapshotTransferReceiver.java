package dev.anabranch.server.replication;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.SnapshotTransferPage;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import dev.anabranch.protocol.replication.SnapshotTransferResponse;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.store.Failures;
import java.util.ArrayList;
import java.util.List;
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
    String namespaceId = request.getNamespaceId();
    SnapshotTransferPage page =
        MessageCodec.decompressMessage(SnapshotTransferPage.parser(), request.getCompressedPage());
    if (page.hasSessionId() && page.getSessionId() != sessionId) {
      throw Failures.createSessionClosedError();
    }
    CompletableFuture<Void> stored = new CompletableFuture<>();
    pagesInProgress.removeIf(CompletableFuture::isDone);
    pagesInProgress.add(stored);
    sink.prefetchWorkflows(namespaceId, page.getTransitionsList());
    session.continueWith(
        page.hasListing()
            ? sink.removeUnlistedWorkflows(namespaceId, page.getListing())
            : CompletableFuture.<Void>completedFuture(null),
        _ -> storeFrom(0, namespaceId, page, stored),
        stored::completeExceptionally);
    return stored.thenCompose(value -> confirmAndRespond(namespaceId));
  }

  void close() {
    for (CompletableFuture<Void> stored : List.copyOf(pagesInProgress)) {
      stored.completeExceptionally(Failures.createSessionClosedError());
    }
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
                  "The copy lacks a parent transition of workflow " + transition.getWorkflowId()));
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
    for (LogDescriptor copiedLog : page.getLogsList()) {
      long version = copiedLog.getTrimmedThrough().getFailoverVersion();
      OriginLog log = logs.getOrCreateLog(namespaceId, version);
      log.skipTo(copiedLog);
      skipListener.accept(log);
    }
    stored.complete(null);
  }

  private CompletableFuture<SnapshotTransferResponse> confirmAndRespond(String namespaceId) {
    SnapshotTransferResponse.Builder response =
        SnapshotTransferResponse.newBuilder().setSessionId(sessionId);
    logs.listLogs(namespaceId).forEach(log -> response.addWatermarks(log.getStaged()));
    return session.leader().confirmLeadership().thenApply(confirmed -> response.build());
  }
}
