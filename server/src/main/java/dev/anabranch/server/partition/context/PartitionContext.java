package dev.anabranch.server.partition.context;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.NamespaceShares;
import dev.anabranch.server.partition.metrics.RollbackCounters;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What the partitions of one node share. Thread-safe. */
public final class PartitionContext {
  /** A workflow's entry holds the results that it can salvage. One run's history has no more. */
  public static final int MAX_SALVAGEABLE_BYTES = 50 << 20;

  private static final long MAX_QUERIED_STATE_BYTES = 96 << 20;
  private static final int MAX_LOAD_COUNT = 96;

  /** The remaining loads are for steps in progress, which never queue behind new work. */
  private static final int MAX_NEW_WORK_LOAD_COUNT = 24;

  private static final int MAX_HISTORY_READ_COUNT = 48;

  /** Covers the reads in progress, and the offers and commits that precede the next ones. */
  private static final int TASK_READ_PERMIT_COUNT = 128;

  private static final long MIN_CACHE_EXCESS_BYTES = 2 << 20;
  private static final int MAX_REPORT_COUNT = 3;

  private final NodeRuntime runtime;
  private final NamespaceDirectory directory;
  private final PartitionOptions options;
  private final DiskCacheDirectory diskCacheDirectory;
  private final Archives archives;
  private final WitnessedClock witnessedClock;
  private final PartitionMetrics metrics;
  private final StepMetrics stepMetrics;
  private final RollbackCounters rollbackCounters;
  private final int partitionCount;
  private final PacingBudget pacingBudget;
  private final MemoryBudget loadBudget =
      new MemoryBudget(MAX_LOAD_COUNT * ReadLimiter.ESTIMATED_READ_BYTES);
  private final MemoryBudget newWorkBudget =
      new MemoryBudget(MAX_NEW_WORK_LOAD_COUNT * ReadLimiter.ESTIMATED_READ_BYTES);
  private final MemoryBudget largeLoadBudget;
  private final MemoryBudget backgroundLoadBudget;
  private final MemoryBudget cacheExcessBudget;
  private final NamespaceShares queriedBytes;
  private final MemoryBudget historyBudget;
  private final MemoryBudget taskReadPermits = new MemoryBudget(TASK_READ_PERMIT_COUNT);
  private final MemoryBudget reportBudget =
      new MemoryBudget(MAX_REPORT_COUNT * ReadLimiter.ESTIMATED_READ_BYTES);
  private final MemoryBudget resetBudget;
  private final MemoryBudget switchBudget =
      new MemoryBudget(PartitionContext.MAX_SALVAGEABLE_BYTES);
  private final MemoryBudget rebuildBudget;
  private final Map<GroupId, Map<WorkflowKey, String>> failureReasons = new ConcurrentHashMap<>();
  private final AtomicInteger sessionCount = new AtomicInteger();

  public PartitionContext(
      NodeRuntime runtime,
      NamespaceDirectory directory,
      PartitionOptions options,
      int partitionCount,
      DiskCacheDirectory diskCacheDirectory,
      Archives archives,
      WitnessedClock witnessedClock) {
    this.witnessedClock = witnessedClock;
    this.archives = archives;
    this.partitionCount = partitionCount;
    this.runtime = runtime;
    this.directory = directory;
    this.options = options;
    this.cacheExcessBudget =
        new MemoryBudget(Math.max(MIN_CACHE_EXCESS_BYTES, options.cacheBytes() / 2));
    this.largeLoadBudget = new MemoryBudget(options.largeWorkBytes());
    this.backgroundLoadBudget = new MemoryBudget(options.largeWorkBytes());
    this.rollbackCounters = new RollbackCounters(runtime.getMeterRegistry(), directory);
    this.resetBudget = new MemoryBudget(options.largeWorkBytes());
    this.rebuildBudget = new MemoryBudget(options.largeWorkBytes());
    this.queriedBytes =
        new NamespaceShares(
            "bytes of runs with unanswered queries in this namespace on this node",
            NamespaceShares.toCapacity(
                Math.min(MAX_QUERIED_STATE_BYTES, options.largeWorkBytes() * 3 / 2)));
    this.historyBudget =
        new MemoryBudget(
            Math.min(
                MAX_HISTORY_READ_COUNT * ReadLimiter.ESTIMATED_READ_BYTES,
                options.largeWorkBytes() * 3 / 4));
    this.diskCacheDirectory = diskCacheDirectory;
    this.metrics = new PartitionMetrics(runtime.getMeterRegistry());
    this.stepMetrics = new StepMetrics(runtime.getMeterRegistry(), runtime.getClock(), directory);
    this.pacingBudget = new PacingBudget(runtime.getClock(), runtime.getDataLoops().size());
    runtime.getMeterRegistry().gauge("anabranch.pacing.rate", pacingBudget, PacingBudget::getRate);
    runtime
        .getMeterRegistry()
        .gauge(
            "anabranch.partition.loads.waiting",
            loadBudget,
            budget -> budget.getWaitingCount() + newWorkBudget.getWaitingCount());
    registerQueueGauge("anabranch.partition.history.reads.waiting", historyBudget);
    registerQueueGauge("anabranch.partition.task.reads.waiting", taskReadPermits);
  }

  private void registerQueueGauge(String name, MemoryBudget budget) {
    runtime.getMeterRegistry().gauge(name, budget, MemoryBudget::getWaitingCount);
  }

  public NodeRuntime getRuntime() {
    return runtime;
  }

  public NamespaceDirectory getDirectory() {
    return directory;
  }

  public PartitionOptions getOptions() {
    return options;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public PartitionMetrics getMetrics() {
    return metrics;
  }

  /** Returns the time to compare with before an irreversible deletion. */
  public long getWitnessedTimeMillis() {
    return witnessedClock.getTimeMillis();
  }

  public long getWallClockMillis() {
    return runtime.getClock().getWallClockMillis();
  }

  public DiskCacheDirectory getDiskCacheDirectory() {
    return diskCacheDirectory;
  }

  public Archives getArchives() {
    return archives;
  }

  public StepMetrics getStepMetrics() {
    return stepMetrics;
  }

  public RollbackCounters.Counters getRollbackCounters(WorkflowKey key) {
    return rollbackCounters.getCounters(key.namespaceId());
  }

  public MemoryBudget getLoadBudget() {
    return loadBudget;
  }

  public MemoryBudget getNewWorkBudget() {
    return newWorkBudget;
  }

  public MemoryBudget getLargeLoadBudget() {
    return largeLoadBudget;
  }

  public MemoryBudget getBackgroundLoadBudget() {
    return backgroundLoadBudget;
  }

  public MemoryBudget getCacheExcessBudget() {
    return cacheExcessBudget;
  }

  public NamespaceShares getQueriedBytes() {
    return queriedBytes;
  }

  public MemoryBudget getHistoryBudget() {
    return historyBudget;
  }

  public MemoryBudget getTaskReadPermits() {
    return taskReadPermits;
  }

  public MemoryBudget getReportBudget() {
    return reportBudget;
  }

  public MemoryBudget getResetBudget() {
    return resetBudget;
  }

  public MemoryBudget getSwitchBudget() {
    return switchBudget;
  }

  public MemoryBudget getRebuildBudget() {
    return rebuildBudget;
  }

  public PacingBudget getPacingBudget() {
    return pacingBudget;
  }

  /** Returns why workflows of {@code partition} have failed. The map outlives its sessions. */
  public Map<WorkflowKey, String> getFailureReasons(GroupId partition) {
    return failureReasons.computeIfAbsent(partition, _ -> new ConcurrentHashMap<>());
  }

  public void addSessions(int count) {
    sessionCount.addAndGet(count);
  }

  public long getCacheBytesPerSession() {
    return options.cacheBytes() / Math.max(1, sessionCount.get());
  }
}
