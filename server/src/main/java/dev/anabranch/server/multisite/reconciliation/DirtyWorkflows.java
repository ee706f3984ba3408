package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs a job for each workflow that has a row in a table, a few at a time and one per workflow. The
 * queue in memory is bounded; what does not fit is found by a scan of the table.
 */
final class DirtyWorkflows {
  private static final int MAX_QUEUED_COUNT = 4096;
  private static final int MAX_RUNNING_COUNT = 32;
  private static final int MAX_SUSPENDED_COUNT = 16_384;
  private static final int MAX_SHORT_QUEUE_COUNT = 128;
  private static final Duration MAX_QUEUE_WAIT = Duration.ofMillis(100);
  private static final int SCAN_PAGE_SIZE = 512;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final WorkflowStore store;
  private final LeaderSession session;
  private final PartitionTable table;
  private final Function<WorkflowKey, CompletableFuture<Void>> job;
  private final SequencedSet<WorkflowKey> queuedKeys = new LinkedHashSet<>();
  // The value says whether the workflow was enqueued again while its job was running.
  private final Map<WorkflowKey, Boolean> runningKeys = new HashMap<>();
  private byte[] scanCursor = {};
  private CompletableFuture<Void> shortQueue = CompletableFuture.completedFuture(null);
  private int suspendedCount;
  private boolean isScanRequested;
  private boolean isReading;
  private boolean isDispatchScheduled;

  DirtyWorkflows(
      WorkflowStore store,
      PartitionTable table,
      Function<WorkflowKey, CompletableFuture<Void>> job) {
    this.store = store;
    this.session = store.getSession();
    this.table = table;
    this.job = job;
  }

  /** Runs the job for {@code key} once more, starting after this call. */
  void enqueueWorkflow(WorkflowKey key) {
    if (runningKeys.replace(key, true) != null || queuedKeys.contains(key)) {
      return;
    }
    if (queuedKeys.size() < MAX_QUEUED_COUNT) {
      queuedKeys.add(key);
    } else {
      isScanRequested = true;
    }
    scheduleDispatch();
  }

  /** Runs the job for {@code key} next, unless it is running. */
  void prioritizeWorkflow(WorkflowKey key) {
    if (!runningKeys.containsKey(key)) {
      queuedKeys.addFirst(key);
      if (queuedKeys.size() > MAX_QUEUED_COUNT) {
        queuedKeys.removeLast();
        isScanRequested = true;
      }
      scheduleDispatch();
    }
  }

  /** Lets another job run until {@code resumption} completes, for which a running job waits. */
  void suspendJob(CompletableFuture<Void> resumption) {
    suspendedCount++;
    Futures.handleOutcome(resumption, (_, _) -> suspendedCount--);
    scheduleDispatch();
  }

  /** Enqueues every workflow that has a row. */
  void scanDirtyFlags() {
    isScanRequested = true;
    scheduleDispatch();
  }

  /** Completes when few workflows are queued, or after a short timeout. */
  CompletableFuture<Void> awaitShortQueue() {
    if (shortQueue.isDone() && queuedKeys.size() > MAX_SHORT_QUEUE_COUNT) {
      CompletableFuture<Void> waiter = new CompletableFuture<>();
      shortQueue = waiter;
      session.getLoop().schedule(MAX_QUEUE_WAIT, () -> waiter.complete(null));
    }
    return shortQueue;
  }

  boolean isDirtyAgain(WorkflowKey key) {
    return runningKeys.getOrDefault(key, false);
  }

  private void scheduleDispatch() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      session.getLoop().execute(this::dispatchJobs);
    }
  }

  private void dispatchJobs() {
    isDispatchScheduled = false;
    while (runningKeys.size() < MAX_RUNNING_COUNT + Math.min(suspendedCount, MAX_SUSPENDED_COUNT)
        && !queuedKeys.isEmpty()) {
      runJob(queuedKeys.removeFirst());
    }
    if (queuedKeys.size() <= MAX_SHORT_QUEUE_COUNT) {
      shortQueue.complete(null);
    }
    if (!isReading && queuedKeys.isEmpty() && (isScanRequested || scanCursor.length > 0)) {
      readNextPage();
    }
  }

  private void runJob(WorkflowKey key) {
    runningKeys.put(key, false);
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        job.apply(key),
        _ -> {
          if (Boolean.TRUE.equals(runningKeys.remove(key))) {
            enqueueWorkflow(key);
          }
          scheduleDispatch();
        },
        failure -> {
          Failures.reportFailure(key, failure);
          runningKeys.remove(key);
          session.getLoop().schedule(RETRY_DELAY, () -> enqueueWorkflow(key));
          scheduleDispatch();
        });
  }

  private void readNextPage() {
    if (scanCursor.length == 0) {
      isScanRequested = false;
      scanCursor = table.startKey().build();
    }
    isReading = true;
    byte[] startKey = scanCursor;
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        session.awaitCommit().thenCompose(_ -> session.read(reader -> readKeys(reader, startKey))),
        keys -> {
          scanCursor =
              keys.size() < SCAN_PAGE_SIZE
                  ? new byte[0]
                  : KeyBuilder.getSuccessor(table.startKey(keys.getLast()).build());
          keys.forEach(this::enqueueWorkflow);
          finishRead();
        },
        failure -> {
          Failures.reportFailure(table, failure);
          session.getLoop().schedule(RETRY_DELAY, this::finishRead);
        });
  }

  private void finishRead() {
    isReading = false;
    scheduleDispatch();
  }

  private List<WorkflowKey> readKeys(KeyValueReader reader, byte[] startKey) {
    List<WorkflowKey> keys = new ArrayList<>();
    reader.scan(
        startKey,
        table.startKey().buildPrefixEnd(),
        (rowKey, _) -> keys.add(WorkflowKey.parseKey(rowKey)) && keys.size() < SCAN_PAGE_SIZE);
    return keys;
  }
}
