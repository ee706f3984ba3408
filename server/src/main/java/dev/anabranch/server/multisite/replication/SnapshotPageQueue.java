package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.SnapshotTransferId;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Stores the pages of one admitted snapshot transfer in order, and none after a failed one. */
final class SnapshotPageQueue {
  /** After this time without a page or keepalive, another source can resume the transfer. */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

  private final ReplicationSession session;
  private final SnapshotTransferId transferId;
  private final Function<SnapshotTransferRequest, CompletableFuture<Void>> pageWriter;
  private final Consumer<SnapshotPageQueue> closeListener;
  private final Map<Long, WaitingPage> waitingPages = new TreeMap<>();
  private ScheduledTask idleTimeout;
  private long storedPageCount;
  private boolean isStoring;

  private record WaitingPage(SnapshotTransferRequest request, CompletableFuture<Void> stored) {}

  SnapshotPageQueue(
      ReplicationSession session,
      SnapshotTransferId transferId,
      Function<SnapshotTransferRequest, CompletableFuture<Void>> pageWriter,
      Consumer<SnapshotPageQueue> closeListener) {
    this.session = session;
    this.transferId = transferId;
    this.pageWriter = pageWriter;
    this.closeListener = closeListener;
    this.idleTimeout = session.schedule(IDLE_TIMEOUT, this::close);
  }

  static ApiException createEndedError() {
    return new ApiException(Code.ABORTED, "The receiver has ended this snapshot transfer.");
  }

  SnapshotTransferId getTransferId() {
    return transferId;
  }

  /** A source that makes no progress, for example because its reads fail, gets no precedence. */
  boolean isReplaceableBy(SnapshotTransferId otherId) {
    return storedPageCount > 0 && otherId.getSourceSite().equals(transferId.getSourceSite());
  }

  void resetIdleTimeout() {
    idleTimeout.cancel();
    idleTimeout = session.schedule(IDLE_TIMEOUT, this::close);
  }

  CompletableFuture<Void> addPage(SnapshotTransferRequest request) {
    long pageIndex = request.getPageIndex();
    if (pageIndex <= storedPageCount) {
      return CompletableFuture.completedFuture(null);
    }
    if (pageIndex > storedPageCount + SnapshotTransferSender.MAX_IN_FLIGHT_PAGES) {
      throw MessageCodec.createMalformedError(
          "page %d is outside the window after page %d".formatted(pageIndex, storedPageCount));
    }
    WaitingPage page =
        waitingPages.computeIfAbsent(
            pageIndex, _ -> new WaitingPage(request, new CompletableFuture<>()));
    resetIdleTimeout();
    storeNextPage();
    return page.stored();
  }

  void close() {
    failPages(createEndedError());
  }

  private void storeNextPage() {
    WaitingPage page = waitingPages.get(storedPageCount + 1);
    if (isStoring || page == null) {
      return;
    }
    isStoring = true;
    session.continueWith(
        pageWriter.apply(page.request()),
        _ -> {
          isStoring = false;
          storedPageCount++;
          waitingPages.remove(storedPageCount);
          page.stored().complete(null);
          storeNextPage();
        },
        this::failPages);
  }

  private void failPages(ApiException error) {
    idleTimeout.cancel();
    closeListener.accept(this);
    List<WaitingPage> pages = List.copyOf(waitingPages.values());
    waitingPages.clear();
    pages.forEach(page -> page.stored().completeExceptionally(error));
  }
}
