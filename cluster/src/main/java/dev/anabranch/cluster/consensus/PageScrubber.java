package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.pages.GroupPages;
import dev.anabranch.cluster.runtime.Futures;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Reads all pages of a replica once a day, so that corrupt ones are repaired while peers have them.
 */
final class PageScrubber {
  private static final int TICKS_PER_READ = 16;
  private static final long READS_PER_PASS =
      Duration.ofDays(1).dividedBy(ReplicatedLog.TICK_INTERVAL) / TICKS_PER_READ;

  private final Replica replica;
  private final GroupPages pages;
  private final RandomGenerator random;

  /** The first pass starts at a random page, so that frequent restarts omit none. */
  private long nextPageIndex = -1;

  private boolean isReading;

  PageScrubber(Replica replica, GroupPages pages, RandomGenerator random) {
    this.replica = replica;
    this.pages = pages;
    this.random = random;
  }

  void handleTick(long tickNumber) {
    if (isReading || (tickNumber + replica.getGroupId().getNumber()) % TICKS_PER_READ != 0) {
      return;
    }
    long totalPageCount = pages.getPageCount();
    if (totalPageCount == 0) {
      return;
    }
    long firstPageIndex = nextPageIndex < 0 ? random.nextLong(totalPageCount) : nextPageIndex;
    int pageCount = (int) Math.ceilDiv(totalPageCount, READS_PER_PASS);
    nextPageIndex = firstPageIndex + pageCount < totalPageCount ? firstPageIndex + pageCount : 0;
    isReading = true;
    Futures.handleOutcome(
        replica
            .getPageRepair()
            .runWithRepair(
                () ->
                    replica.runBulkQuery(
                        rows ->
                            rows.readCompleteSnapshot(
                                reader -> reader.readPages(firstPageIndex, pageCount)))),
        replica.getLoop(),
        (_, _) -> isReading = false);
  }
}
