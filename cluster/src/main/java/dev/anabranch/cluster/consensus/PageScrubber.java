package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.pages.GroupPages;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import io.micrometer.core.instrument.Counter;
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
  private final ReplicaLog log;
  private final GroupPages pages;
  private final RandomGenerator random;
  private final Counter scrubbedPages;

  /** The entries up to this index can have torn pages before the start, which they write again. */
  private final long recoveredLastIndex;

  /** The first pass starts at a random page, so that frequent restarts omit none. */
  private long nextPageIndex = -1;

  private boolean isReading;

  PageScrubber(Replica replica, ReplicaLog log, GroupPages pages, NodeRuntime runtime) {
    this.replica = replica;
    this.log = log;
    this.pages = pages;
    random = runtime.getRandom();
    scrubbedPages = runtime.getMeterRegistry().counter("anabranch.pages.scrubbed");
    recoveredLastIndex = log.getLastIndex();
  }

  void handleTick(long tickNumber) {
    if (isReading || (tickNumber + replica.getGroupId().getNumber()) % TICKS_PER_READ != 0) {
      return;
    }
    long totalPageCount = pages.getPageCount();
    if (totalPageCount == 0
        || replica.getAppliedEntry().getIndex()
            < Math.min(recoveredLastIndex, log.getLastIndex())) {
      return;
    }
    long firstPageIndex = nextPageIndex < 0 ? random.nextLong(totalPageCount) : nextPageIndex;
    int pageCount = (int) Math.ceilDiv(totalPageCount, READS_PER_PASS);
    nextPageIndex = firstPageIndex + pageCount < totalPageCount ? firstPageIndex + pageCount : 0;
    isReading = true;
    scrubbedPages.increment(pageCount);
    Futures.handleOutcome(
        replica.getPageRepair().scrubPages(firstPageIndex, pageCount),
        replica.getLoop(),
        (_, _) -> isReading = false);
  }
}
