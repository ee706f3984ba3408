package dev.anabranch.server.multisite.replication;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.SnapshotTransferPage;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.history.SerializedTransition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stores the transitions of snapshot pages in the history trees. */
record SnapshotApplier(ReplicationSession session, OriginLogs logs, TransitionSink sink) {
  /** Returns the sender's position in each log at the end of the snapshot of {@code page}. */
  static List<Watermark> listEnds(SnapshotTransferPage page) {
    return SnapshotPlan.listEnds(
        page.hasProgress() ? page.getProgress().getLogsList() : page.getLogsList());
  }

  /** Decodes off the loop. */
  CompletableFuture<SnapshotTransferPage> decodePage(ByteString compressedPage) {
    return session.computeInBackground(
        () -> MessageCodec.decompressMessage(SnapshotTransferPage.parser(), compressedPage));
  }

  /**
   * Stages {@code page}, and the sender's watermarks if it is the last. {@code result} fails with
   * {@code ABORTED} if a parent transition is missing, and stays incomplete if the session closes.
   */
  void applyPage(String namespaceId, SnapshotTransferPage page, CompletableFuture<Void> result) {
    logs.setSnapshotEnds(namespaceId, listEnds(page));
    sink.prefetchWorkflows(namespaceId, page.getTransitionsList());
    session.continueWith(
        page.hasListing()
            ? sink.removeUnlistedWorkflows(
                namespaceId, page.getListing().toBuilder().addAllSenderEnds(listEnds(page)).build())
            : CompletableFuture.<Void>completedFuture(null),
        _ -> storeFrom(0, namespaceId, page, result),
        result::completeExceptionally);
  }

  private void storeFrom(
      int startIndex,
      String namespaceId,
      SnapshotTransferPage page,
      CompletableFuture<Void> stored) {
    for (int index = startIndex; index < page.getTransitionsCount(); index++) {
      Transition transition = page.getTransitions(index);
      switch (sink.storeReplicatedTransition(
          namespaceId,
          SerializedTransition.serializeMessage(transition),
          /* hasPriority= */ false)) {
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
      logs.getOrCreateLog(namespaceId, version).skipTo(snapshotLog);
    }
    stored.complete(null);
  }
}
