package dev.anabranch.server.archive;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.ObjectStores;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The archive of one partition of one namespace. Its tasks run off the loops. Thread-safe. */
public final class PartitionArchive {
  private static final int MAX_PARALLEL_READ_COUNT = 16;

  private final ObjectStores stores;
  private final ArchiveAddress address;
  private final int partitionIndex;
  private final Counter damageCounter;

  /** The batches below {@code batchCount} that can have a key, oldest first. */
  public record Candidates(List<Long> batchNumbers, long batchCount) {}

  PartitionArchive(
      ObjectStores stores, ArchiveAddress address, int partitionIndex, Counter damageCounter) {
    this.stores = stores;
    this.address = address;
    this.partitionIndex = partitionIndex;
    this.damageCounter = damageCounter;
  }

  public ArchiveAddress getAddress() {
    return address;
  }

  public int getPartitionIndex() {
    return partitionIndex;
  }

  /** Runs the blocking {@code task}. The future completes on its thread. */
  public <T> CompletableFuture<T> runTask(BiFunction<BatchLog, BatchIndex, T> task) {
    return stores.callStore(
        ObjectStoreUrl.parseUrl(address.url()),
        store -> {
          BatchLog log = new BatchLog(store, address, partitionIndex, damageCounter);
          return task.apply(
              log, new BatchIndex(store, address.namespaceId() + "/index/" + partitionIndex, log));
        });
  }

  /**
   * An empty {@code runId} selects all runs of the workflow. {@code knownCount} batches are known
   * to have existed.
   */
  public CompletableFuture<Candidates> findCandidates(
      String workflowId, String runId, long knownCount) {
    long hash = BatchIndex.hashKey(workflowId, runId);
    return runTask((_, index) -> index.countBatches(knownCount))
        .thenCompose(
            batchCount ->
                searchBlocks(IndexBlock.listBlocks(batchCount), hash)
                    .thenApply(numbers -> new Candidates(numbers, batchCount)));
  }

  private CompletableFuture<List<Long>> searchBlocks(List<IndexBlock> blocks, long hash) {
    int groupSize = Math.max(1, Math.ceilDiv(blocks.size(), MAX_PARALLEL_READ_COUNT));
    List<CompletableFuture<List<Long>>> searches = new ArrayList<>();
    for (List<IndexBlock> group : Lists.partition(blocks, groupSize)) {
      searches.add(
          runTask(
              (_, index) ->
                  group.stream()
                      .flatMap(block -> index.findBatches(block, hash).stream())
                      .toList()));
    }
    return Futures.collectAll(searches)
        .thenApply(lists -> lists.stream().flatMap(List::stream).sorted().distinct().toList());
  }
}
