package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.SnapshotAdmission;
import dev.anabranch.protocol.replication.SnapshotTransferId;
import dev.anabranch.protocol.replication.SnapshotTransferPage;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import dev.anabranch.protocol.replication.SnapshotTransferResponse;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.multisite.replication.SegmentPermits.Permit;
import dev.anabranch.server.multisite.replication.TransitionSink.NamespaceSnapshotPage;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a snapshot of one namespace of a partition to a site that needs trimmed log entries.
 *
 * <p>The receiver admits one source at a time, and stores its progress with each page. It applies
 * the pages once it has all, adopts the watermarks of the {@link SnapshotPlan}, and log shipping
 * resumes from there. It keeps whatever else it has, including a stranded tail.
 */
final class SnapshotTransferSender {
  /** The pages in flight from a partition to one site, if only one namespace needs a transfer. */
  static final int MAX_IN_FLIGHT_PAGES = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotTransferSender.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final TransitionSink sink;
  private final PeerSite peer;
  private final String namespaceId;
  private final SnapshotTransferRequest requestHeader;
  private final ReplicationMetrics.Peer metrics;
  private final CompletableFuture<List<Watermark>> result = new CompletableFuture<>();
  private boolean hasWarned;

  SnapshotTransferSender(
      ReplicationSession session,
      OriginLogs logs,
      TransitionSink sink,
      PeerSite peer,
      String namespaceId) {
    this.session = session;
    this.logs = logs;
    this.sink = sink;
    this.peer = peer;
    this.namespaceId = namespaceId;
    this.metrics = session.context().metrics().getPeer(peer.getSite());
    SnapshotTransferId.Builder transferId =
        SnapshotTransferId.newBuilder()
            .setSourceSite(session.getLocalSite())
            .setNonce(session.context().runtime().getRandom().nextLong());
    this.requestHeader =
        SnapshotTransferRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setTransferId(transferId)
            .build();
  }

  /** Completes with the receiver's positions. It sends nothing if they prove to be in the logs. */
  CompletableFuture<List<Watermark>> sendSnapshot() {
    requestAdmission();
    return result;
  }

  private void requestAdmission() {
    session.continueWith(
        sendPage(encodePage(0, SnapshotTransferPage.getDefaultInstance())),
        this::handleAdmission,
        result::completeExceptionally);
  }

  private void handleAdmission(SnapshotTransferResponse receiver) {
    if (!logs.isTrimmedPast(namespaceId, receiver.getWatermarksList())) {
      result.complete(receiver.getWatermarksList());
      return;
    }
    if (logs.isApplyingSnapshot(namespaceId)) {
      // A transition within this site's watermarks can have a parent beyond them.
      session.schedule(SnapshotPageQueue.IDLE_TIMEOUT.plus(POLL_INTERVAL), this::requestAdmission);
      return;
    }
    if (logs.isJoining(namespaceId) && hasReclaimedPastFork(receiver.getWatermarksList())) {
      withholdSnapshot();
      return;
    }
    if (receiver.getAdmission() == SnapshotAdmission.SNAPSHOT_ADMISSION_GRANTED) {
      sendKeepalive();
      prepareChangeIndex(SnapshotPlan.createPlan(logs, namespaceId, receiver));
    } else {
      session.schedule(POLL_INTERVAL, this::requestAdmission);
    }
  }

  /**
   * Returns whether a site at {@code positions} has begun a later version without a transition that
   * this site has reclaimed. It was then restored, and can have continued the reclaimed workflows.
   */
  private boolean hasReclaimedPastFork(List<Watermark> positions) {
    return logs.listLogs(namespaceId).stream()
        .filter(
            log ->
                Watermarks.getOrStart(positions, log.getVersion()).getSequence()
                    < log.getDescriptor().getGcWatermarkSequence())
        .anyMatch(
            log ->
                positions.stream()
                    .anyMatch(
                        later ->
                            later.getFailoverVersion() > log.getVersion()
                                && later.getSequence() > 0));
  }

  /** The snapshot would truncate those workflows. Without it, the join does not complete. */
  private void withholdSnapshot() {
    if (!session.isStoredAt(namespaceId, session.getLocalSite())) {
      result.completeExceptionally(SnapshotPageQueue.createEndedError());
      return;
    }
    if (!hasWarned) {
      hasWarned = true;
      LOGGER.warn(
          "This site cannot join namespace {}: site {} was restored from a backup with workflows that this site has reclaimed. Cancel the change, or start this site with empty data directories.",
          namespaceId,
          peer.getSite());
    }
    session.schedule(SnapshotPageQueue.IDLE_TIMEOUT.plus(POLL_INTERVAL), this::requestAdmission);
  }

  /** Adds the untrimmed entries to the index, if it then has every workflow that the plan needs. */
  private void prepareChangeIndex(SnapshotPlan plan) {
    List<OriginLog> missingLogs =
        logs.listLogs(namespaceId).stream()
            .filter(log -> plan.getReceiverSequence(log) < plan.getEndSequence(log))
            .toList();
    if (!isCovered(plan, missingLogs)) {
      new Pipeline(plan, /* isIncremental= */ false).start();
      return;
    }
    ChangeIndex index = new ChangeIndex(session, logs, sink);
    session.continueWith(
        CompletableFuture.allOf(
            missingLogs.stream()
                .map(log -> index.indexEntries(log, plan.getEndSequence(log)))
                .toArray(CompletableFuture[]::new)),
        _ -> new Pipeline(plan, isCovered(plan, missingLogs)).start(),
        error -> {
          Failures.reportFailure(PartitionTable.CHANGED_WORKFLOW, error);
          new Pipeline(plan, /* isIncremental= */ false).start();
        });
  }

  private static boolean isCovered(SnapshotPlan plan, List<OriginLog> missingLogs) {
    return missingLogs.stream()
        .allMatch(log -> ChangeIndex.getCoverageStart(log) <= plan.getReceiverSequence(log));
  }

  /** Keeps the admission while pages are slow to read or to arrive. */
  private void sendKeepalive() {
    if (result.isDone()) {
      return;
    }
    session.continueWith(
        session.callPeer(
            peer.getSite(),
            ReplicationMethods.KEEP_SNAPSHOT_ALIVE,
            requestHeader,
            SnapshotPageQueue.IDLE_TIMEOUT),
        _ -> {},
        error -> {
          if (error.getCode() == Code.ABORTED) {
            result.completeExceptionally(error);
          }
        });
    session.schedule(POLL_INTERVAL, this::sendKeepalive);
  }

  private SnapshotTransferRequest encodePage(long pageIndex, SnapshotTransferPage page) {
    return requestHeader.toBuilder()
        .setPageIndex(pageIndex)
        .setCompressedPage(MessageCodec.compressMessage(page))
        .build();
  }

  private CompletableFuture<SnapshotTransferResponse> sendPage(SnapshotTransferRequest page) {
    long fenceVersion = peer.getRequiredFenceVersion(page.getNamespaceId());
    SnapshotTransferRequest request = page.toBuilder().setFenceVersion(fenceVersion).build();
    return session.callPeer(
        peer.getSite(), ReplicationMethods.TRANSFER_SNAPSHOT, request, CALL_TIMEOUT);
  }

  /** Reads and compresses the next page, off the loop, while earlier ones are in flight. */
  private final class Pipeline {
    private final SnapshotPlan plan;
    private final boolean isIncremental;
    // Empty while a page is being read, and after the last one.
    private Optional<SnapshotPlan.Position> nextPosition;
    private long pageCount;
    private long storedPageCount;

    Pipeline(SnapshotPlan plan, boolean isIncremental) {
      this.plan = plan;
      this.isIncremental = isIncremental;
      this.nextPosition = Optional.of(plan.start());
    }

    void start() {
      LOGGER.info(
          "{} the {} snapshot transfer of namespace {} of {} to site {}",
          plan.start().cursor().isNamespaceStart() ? "Starting" : "Resuming",
          isIncremental ? "incremental" : "full",
          namespaceId,
          session.leader().getGroupId(),
          peer.getSite());
      metrics.countSnapshotTransfer();
      readNextPage();
    }

    private int getWindowSize() {
      return Math.ceilDiv(MAX_IN_FLIGHT_PAGES, peer.getSnapshotTransferCount());
    }

    private void readNextPage() {
      if (result.isDone()
          || !session.leader().isOpen()
          || nextPosition.isEmpty()
          || pageCount - storedPageCount >= getWindowSize()) {
        return;
      }
      SnapshotPlan.Position position = nextPosition.orElseThrow();
      nextPosition = Optional.empty();
      Permit permit =
          peer.getSegmentPermits()
              .requestPermit(TransitionSink.MAX_SNAPSHOT_PAGE_BYTES, /* lagMillis= */ 0);
      permit.awaitLink(() -> permit.awaitMemory(() -> readPage(position, permit)));
    }

    private void readPage(SnapshotPlan.Position position, Permit permit) {
      session.continueWith(
          sink.readSnapshotPage(
              namespaceId, position.cursor(), isIncremental, permit.getMaxBytes()),
          rows -> sendRows(position, rows, permit),
          error -> failPage(permit, error));
    }

    private void failPage(Permit permit, ApiException error) {
      permit.releaseBytes();
      if (result.completeExceptionally(error)) {
        LOGGER.warn(
            "The snapshot transfer of namespace {} of {} to site {} has failed: {}",
            namespaceId,
            session.leader().getGroupId(),
            peer.getSite(),
            error.getMessage());
      }
    }

    private void sendRows(
        SnapshotPlan.Position position, NamespaceSnapshotPage rows, Permit permit) {
      metrics.countSnapshotReads(rows.transitions().size());
      long pageIndex = ++pageCount;
      session.continueWith(
          session.computeInBackground(
              () -> encodePage(pageIndex, plan.buildPage(position, rows, isIncremental))),
          request -> {
            nextPosition = position.advancePast(rows);
            boolean isLast = nextPosition.isEmpty();
            CompletableFuture<SnapshotTransferResponse> call = sendPage(request);
            permit.trackCall(
                call,
                Math.toIntExact(MessageCodec.getDecompressedSize(request.getCompressedPage())),
                response ->
                    response.hasProcessingNanos()
                        ? OptionalLong.of(response.getProcessingNanos())
                        : OptionalLong.empty());
            session.continueWith(
                call,
                response -> {
                  permit.releaseBytes();
                  handleStoredPage(pageIndex, response, isLast);
                },
                error -> failPage(permit, error));
            readNextPage();
          },
          error -> failPage(permit, error));
    }

    private void handleStoredPage(
        long pageIndex, SnapshotTransferResponse response, boolean isLast) {
      storedPageCount = Math.max(storedPageCount, pageIndex);
      if (isLast) {
        result.complete(response.getWatermarksList());
      }
      readNextPage();
    }
  }
}
