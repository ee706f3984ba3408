package dev.anabranch.server.api.visibility;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.visibility.ExpensiveQuery;
import dev.anabranch.protocol.visibility.ScanRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs the slices of one scan until it ends or fails. Call it on the session's loop. */
final class ScanTask {
  /** A query is expensive once it has run so many slices on one node, besides the first ones. */
  static final int MAX_CHEAP_SLICE_COUNT = 32;

  private final LeaderSession session;
  private final IndexScan scan;
  private final ScanRequest request;
  private final ScanScheduler.Ticket ticket;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private CompletableFuture<Boolean> lastSlice = CompletableFuture.completedFuture(false);

  ScanTask(LeaderSession session, ScanScheduler scheduler, IndexScan scan, ScanRequest request) {
    this.session = session;
    this.scan = scan;
    this.request = request;
    this.ticket =
        scheduler.openTicket(request.getQueryId(), () -> session.getLoop().execute(this::runSlice));
  }

  /** Runs the first slice once {@code readable} has completed. */
  CompletableFuture<Void> start(CompletableFuture<Void> readable) {
    ScheduledTask timer =
        session.getLoop().schedule(Duration.ofMillis(request.getTimeoutMillis()), this::expire);
    Futures.handleOutcome(
        result,
        (_, _) -> {
          timer.cancel();
          ticket.close();
          Futures.handleOutcome(lastSlice, (_, _) -> scan.getPlan().releaseMemory());
        });
    continueAfter(readable, _ -> runSlice());
    return result;
  }

  void recordChange(String namespaceId, byte[] runKey) {
    if (namespaceId.equals(request.getNamespaceId())) {
      scan.getPlan().recordChange(runKey);
    }
  }

  /** The loop of a closed session drops the tasks that would release the permit. */
  void cancel() {
    result.completeExceptionally(
        new ApiException(Code.UNAVAILABLE, "The partition's leader has changed."));
  }

  private void runSlice() {
    if (request.getMustBeCheap() && isExpensive()) {
      expire();
    }
    if (!result.isDone()) {
      lastSlice = session.readScan(reader -> !result.isDone() && scan.runSlice(reader));
      continueAfter(
          lastSlice,
          hasEnded -> {
            if (hasEnded) {
              result.complete(null);
            } else if (!result.isDone()) {
              ticket.requestPermit();
            }
          });
    }
  }

  private <T> void continueAfter(CompletableFuture<T> future, Consumer<T> action) {
    Futures.handleOutcome(
        future,
        session.getLoop(),
        (value, failure) -> {
          if (failure == null) {
            action.accept(value);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private boolean isExpensive() {
    return ticket.getQuerySliceCount() > MAX_CHEAP_SLICE_COUNT;
  }

  /** SDKs retry {@code UNAVAILABLE}, and do not retry {@code FAILED_PRECONDITION}. */
  private void expire() {
    result.completeExceptionally(
        isExpensive()
            ? new ApiException(
                Code.FAILED_PRECONDITION,
                "The query reads too many runs to finish before the call's deadline. Add a"
                    + " condition on an indexed attribute or on StartTime, or raise the deadline.",
                ExpensiveQuery.getDefaultInstance())
            : new ApiException(Code.UNAVAILABLE, "A partition did not answer the query in time."));
  }
}
