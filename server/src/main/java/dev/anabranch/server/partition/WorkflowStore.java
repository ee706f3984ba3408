package dev.anabranch.server.partition;

import com.google.common.collect.Multimap;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.protocol.outbox.CheckResultResponse;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.cache.HeadWriter;
import dev.anabranch.server.partition.cache.UnsealedSlots;
import dev.anabranch.server.partition.cache.WorkflowCache;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.context.ReadLimiter;
import dev.anabranch.server.partition.context.StepMetrics;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.pacing.BackgroundLoads;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.pacing.LoadQueue;
import dev.anabranch.server.partition.packing.HistoryPacker;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PageAllocator;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import dev.anabranch.server.partition.timer.TimerIndex;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Implements {@link Partition} for one session. Reconciliation also uses its parts, which can store
 * transitions that this site did not decide.
 */
public final class WorkflowStore implements Partition {
  private final LeaderSession session;
  private final PartitionContext context;
  private final ReplicationServices replication;
  private final BackgroundPacer pacer;
  private final WorkflowCache cache;
  private final WorkflowWaiters waiters;
  private final HistoryPacker packer;
  private final HeadWriter headWriter;
  private final WorkflowWriter writer;
  private final WorkflowFailures failures;
  private final HeadOperations heads;
  private final OperationQueues queues;
  private final TransitionPipeline pipeline;
  private final UpdateHolds holds;
  private final TimerService timerService;
  private final HistoryReader historyReader;
  private final LoadQueue loadQueue;
  private final BackgroundLoads backgroundLoads;
  private final ReadLimiter reportLimiter;
  private final ReadLimiter switchLimiter;
  private final ReadLimiter rebuildLimiter;
  private final RunDeletions deletions = new RunDeletions(this);
  private final Set<WorkflowKey> incompleteTaskKeys = new HashSet<>();
  private PendingInputDrainer pendingInputDrainer = _ -> CompletableFuture.allOf();
  private ChildResultChecker childResultChecker =
      _ -> CompletableFuture.completedFuture(CheckResultResponse.getDefaultInstance());

  public WorkflowStore(
      LeaderSession session,
      PartitionContext context,
      ReplicationServices replication,
      Map<String, Long> timerWatermarks,
      Multimap<WorkflowKey, Integer> unsealedSlots,
      PageAllocator allocator) {
    this.session = session;
    this.context = context;
    this.replication = replication;
    pacer = new BackgroundPacer(session.getLoop(), context);
    UnsealedSlots slots = new UnsealedSlots(session, unsealedSlots);
    cache = new WorkflowCache(session, context, slots);
    waiters = new WorkflowWaiters(session, this::readWorkflow);
    TimerIndex timerIndex = new TimerIndex(session, context, timerWatermarks);
    packer =
        new HistoryPacker(
            session, context, allocator, replication.confirmations()::snapshotReplicatedIds);
    headWriter = new HeadWriter(session, context, cache, timerIndex, slots, packer);
    writer = new WorkflowWriter(session, context, cache, waiters, timerIndex, headWriter);
    failures = new WorkflowFailures(session, context);
    addStateListener((change, _) -> context.getStepMetrics().recordOutcomes(change));
    heads = new HeadOperations(session, writer, headWriter);
    queues = new OperationQueues(session, context, cache, writer, failures);
    holds = new UpdateHolds(session);
    pipeline = new TransitionPipeline(session, context, replication, queues, writer, failures);
    timerService = new TimerService(this, timerIndex);
    historyReader = new HistoryReader(this);
    loadQueue = new LoadQueue(session, context, cache);
    backgroundLoads = new BackgroundLoads(session, context, cache);
    reportLimiter = new ReadLimiter(session, context.getReportBudget());
    switchLimiter = new ReadLimiter(session, context.getSwitchBudget());
    rebuildLimiter = new ReadLimiter(session, context.getRebuildBudget());
  }

  public void start() {
    context.addSessions(1);
    timerService.start();
    headWriter.start();
    packer.start();
  }

  public void close() {
    context.addSessions(-1);
    queues.close();
    holds.close();
    waiters.close();
    pacer.close();
    loadQueue.close();
    backgroundLoads.close();
    cache.close();
    headWriter.close();
    historyReader.close();
    reportLimiter.close();
    switchLimiter.close();
    rebuildLimiter.close();
  }

  /** Runs {@code operation}, which rolls back a long tail, as the only one of the node. */
  public <T> CompletableFuture<T> runLargeSwitch(Supplier<CompletableFuture<T>> operation) {
    return switchLimiter.runRead(PartitionContext.MAX_SALVAGEABLE_BYTES, operation);
  }

  /** Starts {@code rebuild} once memory is reserved for an entry of {@code byteCount} bytes. */
  public <T> CompletableFuture<T> runLargeRebuild(
      long byteCount, Supplier<CompletableFuture<T>> rebuild) {
    return rebuildLimiter.runRead(byteCount, rebuild);
  }

  /** Runs {@code read}, which can parse rows of any size, as one of a few per node. */
  public <T> CompletableFuture<T> runReport(Supplier<CompletableFuture<T>> read) {
    return reportLimiter.runRead(read);
  }

  @Override
  public LeaderSession getSession() {
    return session;
  }

  @Override
  public WriteLease getWriteLease() {
    return replication.lease();
  }

  @Override
  public Confirmations getConfirmations() {
    return replication.confirmations();
  }

  @Override
  public LagWindows getLagWindows() {
    return replication.lagWindows();
  }

  @Override
  public HistoryReader getHistoryReader() {
    return historyReader;
  }

  @Override
  public MemoryBudget getTaskReadPermits() {
    return context.getTaskReadPermits();
  }

  @Override
  public BackgroundPacer getPacer() {
    return pacer;
  }

  @Override
  public StepMetrics getStepMetrics() {
    return context.getStepMetrics();
  }

  @Override
  public LoadQueue getLoadQueue() {
    return loadQueue;
  }

  @Override
  public Runnable chargeQueriedRun(WorkflowKey key, RunState run) {
    return context.getQueriedBytes().reserveAmount(key.namespaceId(), run.getSerializedSize());
  }

  @Override
  public CompletableFuture<Void> prepareRemoval(WorkflowKey key) {
    if (failures.findReason(key) == null || !getWriteLease().isWritable(key.namespaceId())) {
      return CompletableFuture.completedFuture(null);
    }
    return cache.useEntry(
        key,
        entry -> {
          failures.prepareRemoval(key);
          if (entry.isQuarantined() && !entry.getHead().getTreeInvalid()) {
            getHeads().endQuarantine(entry);
          }
          return entry.awaitCommit();
        });
  }

  @Override
  public PendingInputDrainer getPendingInputDrainer() {
    return pendingInputDrainer;
  }

  @Override
  public boolean hasIncompleteTask(WorkflowKey key) {
    return !incompleteTaskKeys.isEmpty() && incompleteTaskKeys.contains(key);
  }

  public void setIncompleteTask(WorkflowKey key, boolean isIncomplete) {
    if (isIncomplete) {
      incompleteTaskKeys.add(key);
    } else {
      incompleteTaskKeys.remove(key);
    }
  }

  public ChildResultChecker getChildResultChecker() {
    return childResultChecker;
  }

  @Override
  public void setChildResultChecker(ChildResultChecker checker) {
    childResultChecker = checker;
  }

  public void setPendingInputDrainer(PendingInputDrainer drainer) {
    pendingInputDrainer = drainer;
  }

  public PartitionContext getContext() {
    return context;
  }

  public WorkflowCache getCache() {
    return cache;
  }

  public BackgroundLoads getBackgroundLoads() {
    return backgroundLoads;
  }

  public WorkflowWriter getWriter() {
    return writer;
  }

  public WorkflowFailures getFailures() {
    return failures;
  }

  public HistoryPacker getPacker() {
    return packer;
  }

  public HeadOperations getHeads() {
    return heads;
  }

  HeadWriter getHeadWriter() {
    return headWriter;
  }

  public OperationQueues getQueues() {
    return queues;
  }

  public TransitionPipeline getPipeline() {
    return pipeline;
  }

  @Override
  public <T> CompletableFuture<T> readRows(WorkflowKey key, Function<WorkflowRows, T> query) {
    return session.read(reader -> query.apply(new WorkflowRows(reader, key)));
  }

  @Override
  public <R> CompletableFuture<R> updateWorkflow(
      WorkflowKey key, List<String> inputIds, Function<WorkflowTransaction, R> handler) {
    CompletableFuture<Void> hold = holds.findHold(key);
    return hold == null
        ? pipeline.updateWorkflow(key, inputIds, handler)
        : hold.thenCompose(_ -> updateWorkflow(key, inputIds, handler));
  }

  @Override
  public CompletableFuture<WorkflowSnapshot> readWorkflow(WorkflowKey key) {
    return getWriteLease().runRead(key.namespaceId(), () -> submitRead(key));
  }

  private CompletableFuture<WorkflowSnapshot> submitRead(WorkflowKey key) {
    return queues.submitOperation(
        key,
        List.of(),
        (entry, _) -> {
          WorkflowSnapshot snapshot = entry.createSnapshot();
          return session.confirmLeadership().thenApply(_ -> snapshot);
        });
  }

  @Override
  public CompletableFuture<RunState> readRun(WorkflowKey key, String runId) {
    return readWorkflow(key)
        .thenCompose(snapshot -> resolveRunOrTimeOut(snapshot, runId))
        .thenApply(RunRecord::getRun);
  }

  /** Finds a run of a committed snapshot. The record of the current run has no fate. */
  public CompletableFuture<RunRecord> resolveRun(WorkflowSnapshot snapshot, String runId) {
    return findRecord(snapshot, runId, /* canTimeOut= */ false);
  }

  /** For a call, whose retries would otherwise queue behind it if the run is large. */
  CompletableFuture<RunRecord> resolveRunOrTimeOut(WorkflowSnapshot snapshot, String runId) {
    return findRecord(snapshot, runId, /* canTimeOut= */ true);
  }

  private CompletableFuture<RunRecord> findRecord(
      WorkflowSnapshot snapshot, String runId, boolean canTimeOut) {
    RunState currentRun = snapshot.state().getRun();
    if (snapshot.state().hasRun() && (runId.isEmpty() || runId.equals(currentRun.getRunId()))) {
      return CompletableFuture.completedFuture(RunRecord.newBuilder().setRun(currentRun).build());
    }
    if (runId.isEmpty() || snapshot.tree().isEmpty()) {
      return CompletableFuture.failedFuture(Failures.createNotFoundError(snapshot.key(), runId));
    }
    WorkflowSnapshot snapshotIds = snapshot.removePayloads();
    WorkflowKey key = snapshot.key();
    return cache
        .readRowsOfAnySize(
            reader -> RunRecords.findRecord(new WorkflowRows(reader, key), snapshotIds, runId),
            canTimeOut)
        .thenApply(record -> record.orElseThrow(() -> Failures.createNotFoundError(key, runId)));
  }

  @Override
  public CompletableFuture<Void> deleteRun(WorkflowKey key, String runId) {
    return deleteRun(key, runId, _ -> true);
  }

  @Override
  public CompletableFuture<Boolean> amendRun(
      WorkflowKey key, Function<WorkflowSnapshot, RunState> amendment) {
    return queues.submitOperation(
        key,
        List.of(),
        (entry, _) ->
            CompletableFuture.completedFuture(entry)
                .thenApply(_ -> heads.amendRun(entry, amendment)));
  }

  /** Deletes the run if it satisfies {@code condition} when the deletion is decided. */
  public CompletableFuture<Void> deleteRun(
      WorkflowKey key, String runId, Predicate<RunState> condition) {
    return deletions.deleteRun(key, runId, condition);
  }

  @Override
  public CompletableFuture<WorkflowSnapshot> awaitWorkflow(
      WorkflowKey key, Predicate<WorkflowSnapshot> condition, Duration timeout) {
    return getWriteLease()
        .runRead(
            key.namespaceId(),
            () ->
                queues.submitOperation(
                    key, List.of(), (entry, _) -> waiters.addWaiter(entry, condition, timeout)));
  }

  /** No deadline of a workflow fires while {@code hold} accepts its key. */
  public void setDeadlineHold(Predicate<WorkflowKey> hold) {
    timerService.setHold(hold);
  }

  @Override
  public void addDecisionHook(DecisionHook hook) {
    pipeline.addHook(hook);
  }

  @Override
  public UpdateHold holdUpdates(WorkflowKey key) {
    return holds.holdUpdates(key);
  }

  @Override
  public void setDeadlineHandler(Consumer<WorkflowTransaction> handler) {
    timerService.setDeadlineHandler(handler);
  }

  @Override
  public void addStateListener(StateListener listener) {
    writer.addListener(failures.guardListener(listener));
  }
}
