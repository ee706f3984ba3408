package dev.anabranch.server.partition.cache;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.HistoryPage;
import dev.anabranch.server.partition.history.ScannedEvents;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The workflows of one session that are in memory, least recently used first, bounded in bytes.
 *
 * <p>Every write goes through a cached entry, and an entry stays until its writes have committed.
 * Therefore a load, which reads committed rows, never misses a write.
 *
 * <p>Most workflows sleep for long after a step, and keeping them would only lengthen garbage
 * collections. An idle workflow therefore stays only if it has come back soon after such an
 * eviction before.
 */
public final class WorkflowCache {
  public static final int LOAD_BATCH_SIZE = 16;

  private static final int EVICTED_HASH_COUNT = 256;
  private static final int MAX_SKIPPED_ENTRIES = 64;

  private final LeaderSession session;
  private final PartitionContext context;
  private final Map<WorkflowKey, WorkflowEntry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<WorkflowKey, List<PendingAction<?>>> loads = new HashMap<>();
  private final UnsealedSlots slots;
  private final LargeWorkflows largeWorkflows;

  /** The key hashes of recently evicted idle workflows. A hash replaces another at its index. */
  private final int[] evictedHashes = new int[EVICTED_HASH_COUNT];

  private Consumer<WorkflowEntry> sealRequestHandler = _ -> {};
  private DiskCache diskCache;
  private long chargedBytes;

  private record PendingAction<R>(
      Function<WorkflowEntry, CompletableFuture<R>> action, CompletableFuture<R> result) {

    void run(WorkflowEntry entry) {
      Futures.forwardResult(runAction(entry, action), result);
    }
  }

  /** The blocking reads of one workflow. */
  private record Load(
      WorkflowKey key, boolean mayBeUnsealed, BiConsumer<WorkflowRows, WorkflowEntry> extraRead) {

    WorkflowEntry readEntry(GroupReader reader) {
      WorkflowRows rows = new WorkflowRows(reader, key);
      WorkflowEntry entry = WorkflowLoader.loadEntry(rows, mayBeUnsealed);
      extraRead.accept(rows, entry);
      return entry;
    }

    Optional<WorkflowEntry> readIfSmall(GroupReader reader) {
      return LargeWorkflows.readIfSmall(reader, this::readEntry);
    }
  }

  public WorkflowCache(LeaderSession session, PartitionContext context, UnsealedSlots slots) {
    this.slots = slots;
    this.session = session;
    this.context = context;
    this.diskCache = new DiskCache(session, context);
    this.largeWorkflows = new LargeWorkflows(session, context, this);
  }

  /** Drops the entries, because the session's timers refer to this cache until they are due. */
  public void close() {
    entries.clear();
    chargedBytes = 0;
    largeWorkflows.close();
    diskCache.close();
    // The loop drops the completions of reads from the disk cache.
    failLoads(loads.keySet().stream().sorted().toList(), Failures.createSessionClosedError());
  }

  /** Frees the disk space of all evicted workflows. */
  public void clearDiskCache() {
    diskCache.close();
    diskCache = new DiskCache(session, context);
  }

  /** See {@link LargeWorkflows#readRows}. */
  public <T> CompletableFuture<T> readRowsOfAnySize(
      Function<GroupReader, T> query, boolean canTimeOut) {
    return largeWorkflows.readRows(query, canTimeOut);
  }

  /** See {@link LargeWorkflows#chargeState}. */
  public <T> CompletableFuture<T> chargeState(
      WorkflowSnapshot snapshot, CompletableFuture<T> read) {
    return largeWorkflows.chargeState(snapshot.state(), read);
  }

  /** {@code handler} receives the unsealed workflows that keep the cache far above its limit. */
  void setSealRequestHandler(Consumer<WorkflowEntry> handler) {
    sealRequestHandler = handler;
  }

  void evictAfterCommitUnlessBusy(WorkflowEntry entry) {
    if (!entry.isBusy()) {
      Futures.handleOrHalt(
          context.getRuntime(), session.awaitCommit(), _ -> evictIdleEntry(entry), _ -> {});
    }
  }

  /** Evicts {@code entry} after the present loop task, if it is idle and unused then. */
  public void evictIfIdle(WorkflowEntry entry) {
    session
        .getLoop()
        .execute(
            () -> {
              if (!entry.isBusy() && HeadWriter.isIdle(entry.getState())) {
                evictIdleEntry(entry);
              }
            });
  }

  public @Nullable WorkflowEntry findEntry(WorkflowKey key) {
    return entries.get(key);
  }

  public boolean isCachedOrLoading(WorkflowKey key) {
    return entries.containsKey(key) || loads.containsKey(key);
  }

  /** Runs {@code action} on the workflow's entry: at once if it is cached, or after its load. */
  public <R> CompletableFuture<R> useEntry(
      WorkflowKey key, Function<WorkflowEntry, CompletableFuture<R>> action) {
    return useEntry(key, (_, _) -> {}, action);
  }

  /** If this call starts the load, {@code extraRead} follows it on the same snapshot. */
  public <R> CompletableFuture<R> useEntry(
      WorkflowKey key,
      BiConsumer<WorkflowRows, WorkflowEntry> extraRead,
      Function<WorkflowEntry, CompletableFuture<R>> action) {
    WorkflowEntry entry = entries.get(key);
    if (entry != null) {
      return runAction(entry, action);
    }
    PendingAction<R> pending = new PendingAction<>(action, new CompletableFuture<>());
    List<PendingAction<?>> waiting = loads.get(key);
    if (waiting != null) {
      waiting.add(pending);
    } else {
      loads.put(key, Lists.newArrayList(pending));
      loadEntry(key, extraRead);
    }
    return pending.result();
  }

  /** Loads those of {@code keys} that are absent and not large, in one read. */
  public CompletableFuture<Boolean> prefetchEntries(List<WorkflowKey> keys) {
    List<WorkflowKey> absentKeys = new ArrayList<>();
    for (WorkflowKey key : keys) {
      if (!entries.containsKey(key) && !loads.containsKey(key)) {
        loads.put(key, new ArrayList<>());
        diskCache.removeEntry(key);
        absentKeys.add(key);
      }
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    loadBatch(absentKeys, (_, _) -> {}, () -> completion.complete(true));
    return completion;
  }

  /**
   * Completes when the load of {@code key} ends. A large entry is then charged to {@code budget}
   * until the next commit, because an operation holds its state that long, even after an eviction.
   */
  public CompletableFuture<Boolean> chargeUntilCommit(WorkflowKey key, MemoryBudget budget) {
    Function<WorkflowEntry, CompletableFuture<Boolean>> chargeEntry =
        entry -> {
          if (entry.isLarge()) {
            MemoryBudget.Reservation charge = budget.chargeBytes(entry.getChargedBytes());
            Futures.handleOutcome(session.confirmLeadership(), (_, _) -> charge.releaseBytes());
          }
          return CompletableFuture.completedFuture(true);
        };
    // The operation reports a failure of its own load.
    return useEntry(key, chargeEntry).exceptionally(_ -> false);
  }

  /** See {@link HistoryPageCache#findPage}. */
  public @Nullable Supplier<Optional<ScannedEvents>> findHistoryPage(
      WorkflowSnapshot snapshot, long firstEventId) {
    return diskCache.getPages().findPage(snapshot, firstEventId);
  }

  /**
   * Keeps {@code page} for the next replay. It was read from the store, and starts at {@code
   * firstEventId} of the current run of {@code snapshot}.
   */
  public void recordHistoryRead(WorkflowSnapshot snapshot, long firstEventId, ScannedEvents page) {
    WorkflowEntry entry = entries.get(snapshot.key());
    if (entry != null && entry.continuesRun(snapshot)) {
      if (page.events().count() == HistoryPage.MAX_PAGE_SIZE) {
        diskCache.getPages().addPage(snapshot, firstEventId, page);
      }
      entry.addEarlierEvents(firstEventId, page.events());
      updateSize(entry);
    }
  }

  /** Accounts for a change of {@code entry}, and evicts other entries if the cache is full. */
  public void updateSize(WorkflowEntry entry) {
    chargedBytes += entry.updateChargedBytes();
    evictEntries(entry.getKey());
    if (entry.isLarge()) {
      largeWorkflows.limitExcess();
    }
  }

  /** Returns the eviction that a call must await, because it would keep {@code key} in memory. */
  public @Nullable CompletableFuture<Void> findForcedEviction(WorkflowKey key) {
    CompletableFuture<Void> eviction = largeWorkflows.findForcedEviction();
    WorkflowEntry entry = eviction == null ? null : entries.get(key);
    return entry != null && entry.isLarge() ? eviction : null;
  }

  /** Returns the size above 125% of the session's limit, which is usually negative. */
  long getExcessBytes() {
    long limitBytes = context.getCacheBytesPerSession();
    return chargedBytes - limitBytes - limitBytes / 4;
  }

  /** Evicts entries other than {@code retainedKey} while the cache exceeds its limit. */
  void evictEntries(@Nullable WorkflowKey retainedKey) {
    long limitBytes = context.getCacheBytesPerSession();
    Iterator<WorkflowEntry> eldestFirst = entries.values().iterator();
    int skippedCount = 0;
    while (chargedBytes > limitBytes
        && eldestFirst.hasNext()
        && skippedCount < MAX_SKIPPED_ENTRIES) {
      WorkflowEntry candidate = eldestFirst.next();
      if (candidate.isEvictable() && !candidate.getKey().equals(retainedKey)) {
        eldestFirst.remove();
        finishEviction(candidate);
      } else {
        skippedCount++;
        // A large workflow that is in use would get a head row in every proposal.
        boolean isSealUseful = !(candidate.isLarge() && candidate.isInUse());
        if (candidate.isUnsealed() && isSealUseful && getExcessBytes() > 0) {
          sealRequestHandler.accept(candidate);
        }
      }
    }
  }

  private void evictIdleEntry(WorkflowEntry entry) {
    if (entry.isEvictable() && entries.remove(entry.getKey(), entry)) {
      finishEviction(entry);
      int hash = entry.getKey().hashCode();
      evictedHashes[Math.floorMod(hash, EVICTED_HASH_COUNT)] = hash;
    }
  }

  private void finishEviction(WorkflowEntry entry) {
    chargedBytes -= entry.getChargedBytes();
    if (session.isOpen()) {
      diskCache.addEntry(entry);
      if (diskCache.isMostlyUnused()) {
        clearDiskCache();
      }
    }
  }

  private static <R> CompletableFuture<R> runAction(
      WorkflowEntry entry, Function<WorkflowEntry, CompletableFuture<R>> action) {
    entry.pin();
    try {
      return action.apply(entry);
    } finally {
      entry.unpin();
    }
  }

  private void loadEntry(WorkflowKey key, BiConsumer<WorkflowRows, WorkflowEntry> extraRead) {
    Runnable loadFromStore = () -> loadBatch(List.of(key), extraRead, () -> {});
    CompletableFuture<Optional<WorkflowEntry>> read = diskCache.takeEntry(key);
    if (read == null) {
      loadFromStore.run();
      return;
    }
    context.getMetrics().workflowLoads().increment();
    Futures.handleOrHalt(
        context.getRuntime(),
        read,
        entry -> entry.ifPresentOrElse(this::installEntry, loadFromStore),
        failure -> failLoads(List.of(key), failure));
  }

  private void loadBatch(
      List<WorkflowKey> keys,
      BiConsumer<WorkflowRows, WorkflowEntry> extraRead,
      Runnable completionListener) {
    context.getMetrics().workflowLoads().increment(keys.size());
    List<Load> batch =
        keys.stream()
            .map(key -> new Load(key, slots.getInheritedKeys().contains(key), extraRead))
            .toList();
    Futures.handleOrHalt(
        context.getRuntime(),
        session.read(reader -> batch.stream().map(load -> load.readIfSmall(reader)).toList()),
        loaded -> {
          for (int index = 0; index < batch.size(); index++) {
            Load load = batch.get(index);
            loaded.get(index).ifPresentOrElse(this::installEntry, () -> loadLargeEntry(load));
          }
          completionListener.run();
        },
        failure -> {
          failLoads(keys, failure);
          completionListener.run();
        });
  }

  private void loadLargeEntry(Load load) {
    // Large workflows that were only prefetched would evict each other before their use.
    if (loads.remove(load.key(), List.of())) {
      return;
    }
    largeWorkflows.loadEntry(
        load::readEntry, this::installEntry, failure -> failLoads(List.of(load.key()), failure));
  }

  private void installEntry(WorkflowEntry entry) {
    entry.pin();
    int hash = entry.getKey().hashCode();
    entry.setBusy(evictedHashes[Math.floorMod(hash, EVICTED_HASH_COUNT)] == hash);
    entries.put(entry.getKey(), entry);
    updateSize(entry);
    removeActions(entry.getKey()).forEach(pending -> pending.run(entry));
    entry.unpin();
  }

  private void failLoads(List<WorkflowKey> keys, Throwable cause) {
    ApiException failure = Failures.reportFailure(keys, cause);
    for (WorkflowKey key : keys) {
      removeActions(key).forEach(pending -> pending.result().completeExceptionally(failure));
    }
  }

  private List<PendingAction<?>> removeActions(WorkflowKey key) {
    List<PendingAction<?>> actions = loads.remove(key);
    return actions == null ? List.of() : actions;
  }
}
