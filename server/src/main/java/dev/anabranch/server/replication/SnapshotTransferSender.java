package dev.anabranch.server.replication;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.SnapshotTransferPage;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import dev.anabranch.protocol.replication.SnapshotTransferResponse;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.transition.Transition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one namespace of a partition to a site that needs log entries which have been trimmed.
 *
 * <p>The copy holds the transitions up to the watermarks at its start. By R5 that set contains the
 * parent of each of its members. The receiver adopts those watermarks with the last page, and log
 * shipping resumes from there. It keeps whatever else it has, including a stranded tail.
 */
final class SnapshotTransferSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotTransferSender.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final TransitionSink sink;
  private final String site;
  private final String namespaceId;
  private final CompletableFuture<List<Watermark>> result = new CompletableFuture<>();

  SnapshotTransferSender(
      ReplicationSession session,
      OriginLogs logs,
      TransitionSink sink,
      String site,
      String namespaceId) {
    this.session = session;
    this.logs = logs;
    this.sink = sink;
    this.site = site;
    this.namespaceId = namespaceId;
  }

  /** Completes with the receiver's positions. It copies nothing if they prove to be in the logs. */
  CompletableFuture<List<Watermark>> sendCopy() {
    sendPage(SnapshotTransferPage.getDefaultInstance(), this::beginCopy);
    return result;
  }

  private void beginCopy(SnapshotTransferResponse receiver) {
    if (!logs.isTrimmedPast(namespaceId, receiver.getWatermarksList())) {
      result.complete(receiver.getWatermarksList());
      return;
    }
    LOGGER.info(
        "Copying namespace {} of {} to site {}", namespaceId, session.leader().getGroupId(), site);
    session.context().metrics().getPeer(site).countCopy();
    List<LogDescriptor> copiedLogs =
        logs.listLogs(namespaceId).stream()
            .map(
                log ->
                    log.getDescriptor().toBuilder().setTrimmedThrough(log.getCommitted()).build())
            .toList();
    copyFrom(
        ByteString.EMPTY,
        "",
        new Copy(
            receiver,
            logs.listCommittedWatermarks(namespaceId),
            copiedLogs,
            new GarbageCollectionWatermarks(logs).getGcWatermarkId(namespaceId)));
  }

  private void copyFrom(ByteString cursor, String previousWorkflowId, Copy copy) {
    session.continueWith(
        sink.readSnapshotPage(namespaceId, cursor),
        exported -> {
          SnapshotTransferPage.Builder page =
              SnapshotTransferPage.newBuilder().setSessionId(copy.receiver().getSessionId());
          exported.transitions().stream().filter(copy::includes).forEach(page::addTransitions);
          if (!TransitionIds.isNone(copy.gcWatermarkId())) {
            page.getListingBuilder()
                .setGcWatermarkId(copy.gcWatermarkId())
                .setPreviousWorkflowId(previousWorkflowId)
                .addAllWorkflowIds(exported.workflowIds())
                .setLast(exported.nextCursor().isEmpty());
          }
          if (exported.nextCursor().isEmpty()) {
            sendPage(
                page.addAllLogs(copy.logs()).build(),
                response -> result.complete(response.getWatermarksList()));
          } else {
            sendPage(
                page.build(),
                response ->
                    copyFrom(exported.nextCursor(), exported.workflowIds().getLast(), copy));
          }
        },
        result::completeExceptionally);
  }

  private void sendPage(SnapshotTransferPage page, Consumer<SnapshotTransferResponse> onStored) {
    SnapshotTransferRequest request =
        SnapshotTransferRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setCompressedPage(MessageCodec.compressMessage(page))
            .build();
    session.continueWith(
        session.callPeer(site, ReplicationMethods.SEED, request, CALL_TIMEOUT),
        onStored,
        result::completeExceptionally);
  }

  private record Copy(
      SnapshotTransferResponse receiver,
      List<Watermark> end,
      List<LogDescriptor> logs,
      TransitionId gcWatermarkId) {
    boolean includes(Transition transition) {
      // A purge boundary stands for all earlier transitions. The receiver can have it and lack a
      // losing branch, and a copy that this site is receiving can have put it beyond the end.
      return !transition.getPurgedHistory().isEmpty()
          || (Watermarks.contains(end, transition.getId())
              && !Watermarks.contains(receiver.getWatermarksList(), transition.getId()));
    }
  }
}
