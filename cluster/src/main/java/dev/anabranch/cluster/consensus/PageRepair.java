package dev.anabranch.cluster.consensus;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.rpc.Code;
import dev.anabranch.cluster.pages.CorruptPagesException;
import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.pages.PageWriter;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.consensus.PageChunk;
import dev.anabranch.protocol.consensus.PageRequest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs the corrupt pages that a replica's reads find. Call it on the replica's loop. */
final class PageRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageRepair.class);

  /** How often one query repairs the same pages, if the disk damages them again each time. */
  private static final int MAX_REPAIR_COUNT = 8;

  private final Replica replica;
  private final ReplicaLog log;
  private final ReplicaRows rows;

  /** For each lost range, the index up to which the log is known to lack it. */
  private final Map<PageRange, Long> searchedIndexes = new HashMap<>();

  PageRepair(Replica replica, ReplicaLog log, ReplicaRows rows) {
    this.replica = replica;
    this.log = log;
    this.rows = rows;
  }

  /**
   * Repeats {@code query} after each repair. Fails with {@code DATA_LOSS} only if it still needs
   * pages that no source has had.
   */
  <T> CompletableFuture<T> runWithRepair(Supplier<CompletableFuture<T>> query) {
    return query
        .get()
        .exceptionallyCompose(failure -> new RepeatedQuery<>(query).handleFailure(failure));
  }

  /**
   * Reads pages for a peer. Only a leader first repairs them, and only for a copy, so that two
   * repairs cannot wait for each other. A copy omits a lost page, whose checksum row it has.
   */
  CompletableFuture<PageChunk> readPageChunk(PageRequest request) {
    Supplier<CompletableFuture<PageChunk>> query =
        () -> replica.runQuery(_ -> rows.readPageChunk(request));
    return query
        .get()
        .thenCompose(
            chunk -> {
              if (chunk.getOmittedPageCount() == 0 || request.getOmitsCorruptPages()) {
                return CompletableFuture.completedFuture(chunk);
              }
              if (!replica.isLeader()) {
                throw new ApiException(
                    Code.UNAVAILABLE, "these pages are corrupt on this follower");
              }
              return scrubPages(request.getFirstPageIndex(), PageFetch.getPageCount(request))
                  .thenCompose(_ -> query.get());
            });
  }

  /** Repairs each corrupt page of the range that a reachable source has. */
  CompletableFuture<Void> scrubPages(long firstPageIndex, int pageCount) {
    long appliedIndex = rows.getApplied().getIndex();
    return replica
        .runBulkQuery(_ -> rows.findCorruptPages(firstPageIndex, pageCount))
        .thenCompose(
            corruptPages -> {
              if (corruptPages.isEmpty()) {
                return CompletableFuture.completedFuture(null);
              }
              // After a restart or a copy, the file can have the pages of entries that the rows
              // lack.
              return new LoggedPages(replica, log, firstPageIndex, pageCount)
                  .readLastWrites(appliedIndex, log.getDurableIndex())
                  .thenCompose(
                      writes -> {
                        writes.forEach(
                            write ->
                                corruptPages.clear(
                                    (int) (write.firstPageIndex() - firstPageIndex)));
                        return repairRuns(
                            firstPageIndex,
                            corruptPages,
                            new SilentPeers(replica.getHost().runtime()));
                      });
            });
  }

  private CompletableFuture<Void> repairRuns(
      long firstPageIndex, BitSet corruptPages, SilentPeers silentPeers) {
    int startIndex = corruptPages.nextSetBit(0);
    if (startIndex < 0) {
      return CompletableFuture.completedFuture(null);
    }
    int endIndex =
        Math.min(corruptPages.nextClearBit(startIndex), startIndex + PageFetch.MAX_PAGE_COUNT);
    corruptPages.clear(startIndex, endIndex);
    return repairRange(
            new CorruptPagesException(firstPageIndex + startIndex, endIndex - startIndex),
            silentPeers)
        .thenCompose(_ -> repairRuns(firstPageIndex, corruptPages, silentPeers));
  }

  /** Completes with false if no source has some of the pages. */
  private CompletableFuture<Boolean> repairRange(
      CorruptPagesException corruption, @Nullable SilentPeers silentPeers) {
    LOGGER.error(
        "{}: {}. Repairing them", replica.getGroupId(), corruption.getMessage(), corruption);
    PageRange range = PageRange.create(corruption);
    return new PageRangeRepair(
            replica,
            rows,
            range.firstPageIndex(),
            range.pageCount(),
            corruption.getCandidates(),
            silentPeers)
        .repairPages(receiver -> searchLog(range, receiver))
        .thenApply(
            isRepaired -> {
              if (!isRepaired && (silentPeers == null || silentPeers.isEmpty())) {
                LOGGER.error("{}", describeLoss(corruption));
              }
              return isRepaired;
            });
  }

  /** A leader can apply an entry before its own log has synced it. */
  private CompletableFuture<Void> searchLog(PageRange range, PageWriter receiver) {
    long lastIndex = rows.getApplied().getIndex();
    var synced = new CompletableFuture<Void>();
    replica.getHost().writeAheadLog().sync(() -> synced.complete(null));
    return synced.thenComposeAsync(
        _ -> searchSyncedLog(range, receiver, lastIndex), replica.getLoop());
  }

  private CompletableFuture<Void> searchSyncedLog(
      PageRange range, PageWriter receiver, long lastIndex) {
    var search = new LoggedPages(replica, log, range.firstPageIndex(), range.pageCount());
    long searchedIndex = searchedIndexes.getOrDefault(range, -1L);
    CompletableFuture<List<PageWrite>> lastWrites =
        searchedIndex < log.getBaseIndex()
            ? search.readLastWritesFromBase(lastIndex)
            : search.readLastWrites(searchedIndex, lastIndex);
    return lastWrites.thenAccept(
        writes -> {
          writes.forEach(receiver::addPageWrite);
          if (writes.isEmpty()) {
            searchedIndexes.put(range, lastIndex);
          }
        });
  }

  private String describeLoss(CorruptPagesException corruption) {
    return "%s: %s, and no replica has an intact copy"
        .formatted(replica.getGroupId(), corruption.getMessage());
  }

  /** The part of a run of corrupt pages that one repair covers. */
  private record PageRange(long firstPageIndex, int pageCount) {
    static PageRange create(CorruptPagesException corruption) {
      return new PageRange(
          corruption.getFirstPageIndex(),
          Math.min(corruption.getPageCount(), PageFetch.MAX_PAGE_COUNT));
    }
  }

  private final class RepeatedQuery<T> {
    private final Supplier<CompletableFuture<T>> query;
    private final Multiset<PageRange> repairedRanges = HashMultiset.create();
    private final Set<PageRange> lostRanges = new HashSet<>();

    RepeatedQuery(Supplier<CompletableFuture<T>> query) {
      this.query = query;
    }

    /** The query also runs again after a failed repair, because it may no longer need the pages. */
    CompletableFuture<T> handleFailure(Throwable failure) {
      if (!(Futures.unwrapFailure(failure) instanceof CorruptPagesException corruption)) {
        return CompletableFuture.failedFuture(failure);
      }
      PageRange range = PageRange.create(corruption);
      if (lostRanges.contains(range)) {
        throw new ApiException(Code.DATA_LOSS, describeLoss(corruption));
      }
      if (repairedRanges.count(range) == MAX_REPAIR_COUNT) {
        throw new ApiException(
            Code.UNAVAILABLE,
            "%s: %s on this node after %d repairs"
                .formatted(replica.getGroupId(), corruption.getMessage(), MAX_REPAIR_COUNT));
      }
      return repairRange(corruption, /* silentPeers= */ null)
          .thenCompose(
              isRepaired -> {
                (isRepaired ? repairedRanges : lostRanges).add(range);
                return query.get().exceptionallyCompose(this::handleFailure);
              });
    }
  }
}
