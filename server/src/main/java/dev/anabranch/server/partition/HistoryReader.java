package dev.anabranch.server.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryPageToken;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.context.ReadLimiter;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.EncodedEvents;
import dev.anabranch.server.partition.history.HistoryPage;
import dev.anabranch.server.partition.history.HistoryScan;
import dev.anabranch.server.partition.history.HistoryTokens;
import dev.anabranch.server.partition.history.ScannedEvents;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads the events of runs.
 *
 * <p>A page token is pinned to the newest transition from which its reader has received an event
 * (R8). If a branch switch keeps that transition, all pages so far are also pages of the new
 * branch, and reading continues. Otherwise the next page fails, so a reader never gets a mix.
 */
public final class HistoryReader {
  // With one event of the maximum size, a page stays below gRPC's limit of 4 MB.
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final int UNPACED_EVENT_COUNT = 1024;
  private static final int EVENTS_PER_COST_UNIT = 8;
  // A worker must fetch up to 50 pages within one workflow task timeout of 10 s.
  private static final Duration MAX_PAGE_DELAY = Duration.ofMillis(40);

  // The rows, the parsed events, the new transition and its log entry.
  private static final int HISTORY_COPIES_PER_RESET = 4;

  private final WorkflowStore store;
  private final ReadLimiter limiter;
  private final ReadLimiter resetLimiter;

  HistoryReader(WorkflowStore store) {
    this.store = store;
    this.limiter = new ReadLimiter(store.getSession(), store.getContext().getHistoryBudget());
    this.resetLimiter = new ReadLimiter(store.getSession(), store.getContext().getResetBudget());
  }

  void close() {
    limiter.close();
    resetLimiter.close();
  }

  /**
   * Reads the first page of a workflow task's history from the current run of a committed snapshot:
   * the stored events {@code firstEventId} to {@code lastEventId}, then {@code transientEvents}.
   */
  public CompletableFuture<HistoryPage> readTaskHistory(
      WorkflowSnapshot snapshot,
      long firstEventId,
      long lastEventId,
      List<HistoryEvent> transientEvents) {
    RunState run = snapshot.state().getRun();
    if (firstEventId > lastEventId) {
      return completedFuture(createLastPage(EncodedEvents.EMPTY, transientEvents));
    }
    EncodedEvents events = snapshot.findRecentEvents(firstEventId, lastEventId);
    if (events != null) {
      return completedFuture(createLastPage(events, transientEvents));
    }
    HistoryPageToken.Builder token =
        HistoryTokens.createToken(run.getRunId(), false)
            .setPinnedId(snapshot.state().getTipId())
            .setNextEventId(firstEventId)
            .setLastEventId(lastEventId)
            .addAllTransientEvents(transientEvents);
    if (firstEventId > run.getPreviousStartedEventId() && run.hasPreviousCompletionTransitionId()) {
      token.setPositionId(run.getPreviousCompletionTransitionId());
    }
    return readForward(snapshot, run, token.build(), HistoryPage.MAX_PAGE_SIZE, false);
  }

  /** Like the other overload, without a listener. */
  public CompletableFuture<HistoryPage> readHistory(
      String namespaceId, GetWorkflowExecutionHistoryRequest request, Duration longPollTimeout) {
    return readHistory(namespaceId, request, longPollTimeout, _ -> {});
  }

  /**
   * Serves {@code GetWorkflowExecutionHistory}. It shows no event of a transient task, which may
   * never be stored.
   *
   * @param runListener receives the run whose events the page has
   */
  public CompletableFuture<HistoryPage> readHistory(
      String namespaceId,
      GetWorkflowExecutionHistoryRequest request,
      Duration longPollTimeout,
      Consumer<RunState> runListener) {
    WorkflowKey key = new WorkflowKey(namespaceId, request.getExecution().getWorkflowId());
    ForwardRead read = new ForwardRead(request);
    CompletableFuture<WorkflowSnapshot> snapshot =
        request.getWaitNewEvent()
            ? store.awaitWorkflow(key, read::isReady, longPollTimeout)
            : store.readWorkflow(key);
    return snapshot.thenCompose(current -> read.readPage(current, runListener));
  }

  /** Serves {@code GetWorkflowExecutionHistoryReverse}. {@code runListener} receives the run. */
  public CompletableFuture<GetWorkflowExecutionHistoryReverseResponse> readHistoryReverse(
      String namespaceId,
      GetWorkflowExecutionHistoryReverseRequest request,
      Consumer<RunState> runListener) {
    WorkflowKey key = new WorkflowKey(namespaceId, request.getExecution().getWorkflowId());
    HistoryPageToken token =
        HistoryTokens.parseToken(
            request.getNextPageToken(), request.getExecution().getRunId(), true);
    int pageSize = getPageSize(request.getMaximumPageSize());
    return store
        .readWorkflow(key)
        .thenApply(snapshot -> snapshot.removePayloadsOfOtherRun(token.getRunId()))
        .thenCompose(
            snapshot ->
                resolveRun(snapshot, token)
                    .thenCompose(
                        record -> {
                          runListener.accept(record.getRun());
                          return readReverse(snapshot, record, token, pageSize);
                        }))
        .thenApply(
            page ->
                GetWorkflowExecutionHistoryReverseResponse.newBuilder()
                    .setUnknownFields(
                        page.encodeField(
                            GetWorkflowExecutionHistoryReverseResponse.HISTORY_FIELD_NUMBER))
                    .setNextPageToken(page.nextPageToken())
                    .build());
  }

  /**
   * Reads all events of a run, or of the current one if {@code runId} is empty, for a reset.
   * Markers lack their attributes; see {@code InheritedEvents}.
   */
  public CompletableFuture<RunHistory> readRunEvents(WorkflowKey key, String runId) {
    return readRunEvents(key, runId, (_, _) -> true);
  }

  /**
   * Like {@link #readRunEvents(WorkflowKey, String)}, with an empty event in place of each that
   * {@code filter} rejects. Fails with {@code INVALID_ARGUMENT} if the others do not fit in a
   * transition.
   */
  public CompletableFuture<RunHistory> readRunEvents(
      WorkflowKey key, String runId, BiPredicate<RunState, HistoryEvent> filter) {
    return store
        .readWorkflow(key)
        .thenCompose(
            snapshot ->
                store
                    .resolveRun(snapshot, runId)
                    .thenCompose(run -> readRunEvents(snapshot, run, filter)));
  }

  /** Starts {@code reset} once memory is reserved for the history of the run {@code runId}. */
  public <T> CompletableFuture<T> runReset(
      WorkflowKey key, String runId, Supplier<CompletableFuture<T>> reset) {
    return store
        .readRun(key, runId)
        .thenCompose(run -> resetLimiter.runRead(estimateResetBytes(run), reset));
  }

  /** Like {@link #runReset}, but fails with {@code UNAVAILABLE} before its caller repeats it. */
  public <T> CompletableFuture<T> runResetOrTimeOut(
      WorkflowKey key, String runId, Supplier<CompletableFuture<T>> reset) {
    return store
        .readRun(key, runId)
        .thenCompose(run -> resetLimiter.runReadOrTimeOut(estimateResetBytes(run), reset));
  }

  private static long getMaxReadBytes(RunState run) {
    return Math.min(run.getHistorySizeBytes(), StateSizeLimit.MAX_TRANSITION_BYTES);
  }

  private static long estimateResetBytes(RunState run) {
    boolean hasLaterRuns = !CloseEvents.getNextRunId(run.getCloseEvent()).isEmpty();
    return HISTORY_COPIES_PER_RESET * getMaxReadBytes(run)
        + (hasLaterRuns ? StateSizeLimit.MAX_TRANSITION_BYTES : 0);
  }

  /** Reads a committed transition of any branch. Fails with {@code NOT_FOUND} if it is deleted. */
  public CompletableFuture<Transition> readTransition(WorkflowKey key, TransitionId id) {
    return readRows(
        key,
        rows -> {
          Transition transition = rows.findTransition(id);
          if (transition == null) {
            throw Failures.createNotFoundError(key, "");
          }
          return transition;
        });
  }

  private CompletableFuture<RunHistory> readRunEvents(
      WorkflowSnapshot snapshot, RunRecord record, BiPredicate<RunState, HistoryEvent> filter) {
    RunState run = record.getRun();
    TransitionId tipId = snapshot.state().getTipId();
    if (record.getFate() == RunFate.RUN_FATE_LOST) {
      return completedFuture(new RunHistory(run, RolledBackRuns.getEvents(record), tipId));
    }
    long lastEventId = run.getNextEventId() - 1;
    store.getPacer().chargeCost((int) (lastEventId / EVENTS_PER_COST_UNIT));
    HistoryScan scan =
        new HistoryScan(
            run,
            run.getFirstTransitionId(),
            1,
            lastEventId,
            Integer.MAX_VALUE,
            StateSizeLimit.MAX_TRANSITION_BYTES);
    scan.setFilter(event -> filter.test(run, event));
    Function<WorkflowRows, RunHistory> query =
        rows -> {
          if (scan.readEvents(rows, snapshot.getBranch()).hasMore()) {
            throw Errors.createInvalidArgument(
                "The events of run %s that a reset would copy exceed the limit of %d bytes.",
                run.getRunId(), StateSizeLimit.MAX_TRANSITION_BYTES);
          }
          List<HistoryEvent> events = scan.parseInheritedEvents();
          List<TransitionRange> ranges =
              snapshot.getBranch().getRangesFrom(run.getFirstTransitionId());
          return new RunHistory(
              UnstartedChildren.completeRun(
                  run, events, visitor -> rows.scanTransitions(ranges, visitor)),
              events,
              tipId);
        };
    return limiter.runRead(
        Math.max(ReadLimiter.ESTIMATED_READ_BYTES, 2 * getMaxReadBytes(run)),
        () -> store.readRows(snapshot.key(), query));
  }

  private CompletableFuture<RunRecord> resolveRun(
      WorkflowSnapshot snapshot, HistoryPageToken token) {
    if (!snapshot.getBranch().contains(token.getPinnedId())) {
      throw isAwaitingReplication(snapshot, token.getPinnedId())
          ? new ApiException(
              Code.UNAVAILABLE,
              "The events of next_page_token have not replicated to this site yet.")
          : Failures.createBranchChangedError(snapshot.key());
    }
    return store.resolveRunOrTimeOut(snapshot, token.getRunId());
  }

  /** Returns whether the transition {@code id}, which another site has shown, is yet to arrive. */
  private boolean isAwaitingReplication(WorkflowSnapshot snapshot, TransitionId id) {
    WriteLease lease = store.getWriteLease();
    String namespaceId = snapshot.key().namespaceId();
    return TransitionIds.ORDER.compare(id, snapshot.state().getTipId()) > 0
        && !lease.isWritable(namespaceId)
        && !store.getConfirmations().isStoredAtAllSites(namespaceId, id);
  }

  private CompletableFuture<HistoryPage> readForward(
      WorkflowSnapshot snapshot,
      RunState run,
      HistoryPageToken token,
      int pageSize,
      boolean followsRun) {
    boolean isTaskHistory = token.getLastEventId() > 0;
    long lastEventId = isTaskHistory ? token.getLastEventId() : run.getNextEventId() - 1;
    if (token.getNextEventId() > lastEventId) {
      ByteString sameToken = followsRun ? token.toByteString() : ByteString.EMPTY;
      return completedFuture(new HistoryPage(ByteString.EMPTY, sameToken));
    }
    boolean isCurrentRun = run.getRunId().equals(snapshot.state().getRun().getRunId());
    EncodedEvents recent =
        isCurrentRun && !followsRun
            ? snapshot.findRecentEvents(token.getNextEventId(), lastEventId)
            : null;
    if (recent != null && recent.count() <= pageSize) {
      return completedFuture(createLastPage(recent, token.getTransientEventsList()));
    }
    long firstEventId = token.getNextEventId();
    return readEvents(snapshot, run, token, lastEventId, pageSize, followsRun)
        .thenApply(
            page -> {
              long nextEventId = firstEventId + page.events().count();
              TransitionId pinnedId = isTaskHistory ? token.getPinnedId() : page.positionId();
              return nextEventId > lastEventId && !followsRun
                  ? createLastPage(page.events(), token.getTransientEventsList())
                  : page.createPage(token, pinnedId, nextEventId, lastEventId - nextEventId + 1);
            });
  }

  /** Reads the next page of {@code token} from the disk cache, or else from the store. */
  private CompletableFuture<ScannedEvents> readEvents(
      WorkflowSnapshot snapshot,
      RunState run,
      HistoryPageToken token,
      long lastEventId,
      int pageSize,
      boolean followsRun) {
    long firstEventId = token.getNextEventId();
    TransitionId startId =
        token.hasPositionId() ? token.getPositionId() : run.getFirstTransitionId();
    var scan = new HistoryScan(run, startId, firstEventId, lastEventId, pageSize, MAX_PAGE_BYTES);
    // A client can send any position, and one before the run would yield another run's events.
    boolean isCacheable =
        !followsRun
            && run.getRunId().equals(snapshot.state().getRun().getRunId())
            && firstEventId == HistoryPage.getFirstEventId(firstEventId)
            && !TransitionIds.isAfter(run.getFirstTransitionId(), startId);
    WorkflowSnapshot snapshotIds = snapshot.removePayloads();
    Supplier<CompletableFuture<ScannedEvents>> storeRead =
        () ->
            runScan(snapshotIds, scan, firstEventId > UNPACED_EVENT_COUNT && !followsRun)
                .thenApply(
                    page -> {
                      if (isCacheable) {
                        store.getCache().recordHistoryRead(snapshotIds, firstEventId, page);
                      }
                      return page;
                    });
    Supplier<Optional<ScannedEvents>> copy =
        isCacheable && scan.getMaxEventCount() == HistoryPage.MAX_PAGE_SIZE
            ? store.getCache().findHistoryPage(snapshotIds, firstEventId)
            : null;
    CompletableFuture<ScannedEvents> read =
        copy == null
            ? storeRead.get()
            : readRows(snapshot.key(), _ -> copy.get())
                .thenCompose(
                    page -> page.map(CompletableFuture::completedFuture).orElseGet(storeRead));
    return store.getCache().chargeState(snapshot, read);
  }

  private CompletableFuture<HistoryPage> readReverse(
      WorkflowSnapshot snapshot, RunRecord record, HistoryPageToken token, int pageSize) {
    RunState run = record.getRun();
    if (record.getFate() == RunFate.RUN_FATE_LOST) {
      return completedFuture(
          createLastPage(EncodedEvents.EMPTY, RolledBackRuns.getEvents(record).reversed()));
    }
    HistoryPageToken position =
        token.hasPositionId()
            ? token
            : token.toBuilder()
                .setRunId(run.getRunId())
                .setPinnedId(run.getLastEventTransitionId())
                .setPositionId(run.getLastEventTransitionId())
                .setNextEventId(run.getNextEventId() - 1)
                .build();
    HistoryScan scan =
        new HistoryScan(
            run, position.getPositionId(), position.getNextEventId(), 0, pageSize, MAX_PAGE_BYTES);
    return store
        .getCache()
        .chargeState(snapshot, runScan(snapshot, scan, token.hasPositionId()))
        .thenApply(
            page -> {
              long nextEventId = position.getNextEventId() - page.events().count();
              return nextEventId > 0
                  ? page.createPage(position, position.getPinnedId(), nextEventId, nextEventId)
                  : createLastPage(page.events(), List.of());
            });
  }

  private CompletableFuture<ScannedEvents> runScan(
      WorkflowSnapshot snapshot, HistoryScan scan, boolean isPaced) {
    CompletableFuture<Void> permit =
        isPaced
            ? store
                .getPacer()
                .acquirePermit(
                    Math.ceilDiv(scan.getMaxEventCount(), EVENTS_PER_COST_UNIT), MAX_PAGE_DELAY)
            : completedFuture(null);
    WorkflowKey key = snapshot.key();
    Branch branch = snapshot.getBranch();
    return permit.thenCompose(
        _ -> readRows(key, rows -> scan.readEvents(rows, branch).copyEvents()));
  }

  private <T> CompletableFuture<T> readRows(WorkflowKey key, Function<WorkflowRows, T> query) {
    return limiter.runReadOrTimeOut(() -> store.readRows(key, query));
  }

  private static HistoryPage createLastPage(EncodedEvents events, List<HistoryEvent> suffix) {
    return new HistoryPage(
        events.appendEvents(EncodedEvents.encodeEvents(suffix)).bytes(), ByteString.EMPTY);
  }

  private static int getPageSize(int requestedSize) {
    return requestedSize <= 0
        ? HistoryPage.MAX_PAGE_SIZE
        : Math.min(requestedSize, HistoryPage.MAX_PAGE_SIZE);
  }

  /** One forward request. It stays with the run that was current when it first saw the workflow. */
  private final class ForwardRead {
    private final GetWorkflowExecutionHistoryRequest request;
    private final boolean isCloseEventOnly;
    private HistoryPageToken token;

    ForwardRead(GetWorkflowExecutionHistoryRequest request) {
      this.request = request;
      this.isCloseEventOnly =
          request.getHistoryEventFilterType()
              == HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
      this.token =
          HistoryTokens.parseToken(
              request.getNextPageToken(), request.getExecution().getRunId(), false);
    }

    boolean isReady(WorkflowSnapshot snapshot) {
      bindRun(snapshot);
      RunState run = snapshot.state().getRun();
      return !snapshot.state().hasRun()
          || !run.getRunId().equals(token.getRunId())
          || run.hasCloseEvent()
          || (!isCloseEventOnly && token.getNextEventId() < run.getNextEventId())
          || !snapshot.getBranch().contains(token.getPinnedId());
    }

    CompletableFuture<HistoryPage> readPage(
        WorkflowSnapshot fullSnapshot, Consumer<RunState> runListener) {
      bindRun(fullSnapshot);
      WorkflowSnapshot snapshot = fullSnapshot.removePayloadsOfOtherRun(token.getRunId());
      return resolveRun(snapshot, token)
          .thenCompose(
              record -> {
                runListener.accept(record.getRun());
                return readPage(snapshot, record);
              });
    }

    private CompletableFuture<HistoryPage> readPage(WorkflowSnapshot snapshot, RunRecord record) {
      RunState run = record.getRun();
      boolean followsRun =
          request.getWaitNewEvent() && !run.hasCloseEvent() && token.getLastEventId() == 0;
      if (isCloseEventOnly && run.hasPause() && !request.getWaitNewEvent()) {
        // The temporal CLI cannot describe a run that is not RUNNING without an event here.
        return completedFuture(
            createLastPage(EncodedEvents.EMPTY, List.of(PauseHandler.describePause(run))));
      }
      if (isCloseEventOnly) {
        return completedFuture(
            run.hasCloseEvent()
                ? createLastPage(EncodedEvents.EMPTY, List.of(run.getCloseEvent()))
                : new HistoryPage(
                    ByteString.EMPTY, followsRun ? token.toByteString() : ByteString.EMPTY));
      }
      if (record.getFate() == RunFate.RUN_FATE_LOST) {
        return completedFuture(
            createLastPage(EncodedEvents.EMPTY, RolledBackRuns.getEvents(record)));
      }
      return readForward(
          snapshot, run, token, getPageSize(request.getMaximumPageSize()), followsRun);
    }

    private void bindRun(WorkflowSnapshot snapshot) {
      if (token.getRunId().isEmpty()) {
        token = token.toBuilder().setRunId(snapshot.state().getRun().getRunId()).build();
      }
    }
  }
}
