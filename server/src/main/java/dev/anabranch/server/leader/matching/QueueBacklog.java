package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.versioning.TaskRouting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The first waiting tasks of one route in one partition, which the leader keeps on offer. The rest
 * stays on disk until these have started. Confined to the partition's loop.
 *
 * <p>Invariant: every row of the route with a key below {@code unloadedKey} is in the window.
 * Loading starts at that key, so it does not scan the rows that were deleted before it.
 */
final class QueueBacklog {
  static final int WINDOW_SIZE = 64;

  /** Bounds a read that skips the rows of the queue's other routes. */
  private static final int MAX_SCANNED_ROW_COUNT = 2_048;

  private static final Backoff OFFER_BACKOFF =
      new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(8));

  private final MatchingContext context;
  private final LeaderSession session;
  private final TaskRouting routing;
  private final BacklogRoute route;
  private final QueueKey queue;
  private final NavigableMap<byte[], Offer> window = new TreeMap<>(Arrays::compareUnsigned);

  /** Null if the window holds every row. */
  private byte @Nullable [] unloadedKey;

  private @Nullable PageLoad pageLoad;
  private NodeId primaryNode;
  private int windowSize = WINDOW_SIZE;

  QueueBacklog(
      MatchingContext context, LeaderSession session, TaskRouting routing, BacklogRoute route) {
    this.context = context;
    this.session = session;
    this.routing = routing;
    this.route = route;
    this.queue = route.target();
    this.primaryNode = context.selector().getPrimaryNode(queue);
  }

  boolean isEmpty() {
    return window.isEmpty() && unloadedKey == null;
  }

  QueueKey getTarget() {
    return queue;
  }

  int getOfferedCount() {
    return window.size();
  }

  /** Records that rows from {@code key} onwards can exist outside the window. */
  void markUnloaded(byte[] key) {
    unloadedKey = getLesserKey(unloadedKey, key);
    if (pageLoad != null) {
      pageLoad.skippedKey = getLesserKey(pageLoad.skippedKey, key);
    }
  }

  void addRow(BacklogRow row) {
    if (unloadedKey != null && Arrays.compareUnsigned(row.key(), unloadedKey) >= 0) {
      markUnloaded(row.key());
    } else {
      addToWindow(row);
    }
  }

  void removeRow(byte[] key) {
    window.remove(key);
    if (pageLoad != null) {
      pageLoad.removedKeys.add(key);
    }
  }

  /** Offers the tasks that are new or due for another offer, and refills the window. */
  void offerDueTasks() {
    List<TaskHint> hints = new ArrayList<>();
    collectDueTasks(hints);
    if (!hints.isEmpty()) {
      context.selector().offerTasks(queue, hints, session.getGroupId().index());
    }
  }

  /** Like {@link #offerDueTasks}, for a caller that offers {@code hints} itself. */
  void collectDueTasks(Collection<TaskHint> hints) {
    long nowNanos = context.getNowNanos();
    for (Offer offer : window.values()) {
      if (nowNanos - offer.offerNanos >= offer.interval.toNanos()) {
        offer.offerNanos = nowNanos;
        offer.interval = OFFER_BACKOFF.getNextDelay(offer.interval);
        hints.add(offer.hint);
      }
    }
    if (unloadedKey != null && pageLoad == null && window.size() <= windowSize / 2) {
      loadPage(unloadedKey);
    }
  }

  /** Makes every task due if the rendezvous node has changed, as the new one has no hints. */
  void checkRendezvousNode() {
    NodeId currentNode = context.selector().getPrimaryNode(queue);
    if (!currentNode.equals(primaryNode)) {
      primaryNode = currentNode;
      makeTasksDue();
    }
  }

  void makeTasksDue() {
    window.values().forEach(offer -> offer.interval = Duration.ZERO);
  }

  void setWindowSize(int size) {
    windowSize = size;
    while (window.size() > size) {
      markUnloaded(window.pollLastEntry().getKey());
    }
  }

  private void addToWindow(BacklogRow row) {
    window.putIfAbsent(row.key(), new Offer(row.createRoutedHint(routing), context.getNowNanos()));
    if (window.size() > windowSize) {
      markUnloaded(window.pollLastEntry().getKey());
    }
  }

  private void loadPage(byte[] startKey) {
    PageLoad load = new PageLoad();
    pageLoad = load;
    Page emptyPage = new Page(windowSize);
    byte[] endKey = route.startKey().buildPrefixEnd();
    Futures.handleOutcome(
        session
            .awaitCommit()
            .thenCompose(
                committed -> session.read(reader -> readPage(reader, emptyPage, startKey, endKey))),
        (page, failure) -> {
          // After a failure the rows are still marked as unloaded, so the next sweep retries.
          pageLoad = null;
          if (failure == null) {
            addPage(load, page);
          }
        });
  }

  private static Page readPage(KeyValueReader reader, Page page, byte[] startKey, byte[] endKey) {
    reader.scan(startKey, endKey, (key, value) -> page.visitRow(BacklogRow.parseRow(key, value)));
    return page;
  }

  private void addPage(PageLoad load, Page page) {
    unloadedKey = load.skippedKey;
    if (page.nextKey != null) {
      markUnloaded(page.nextKey);
    }
    for (BacklogRow row : page.rows) {
      if (!load.removedKeys.contains(row.key())) {
        addToWindow(row);
      }
    }
    offerDueTasks();
  }

  private static byte[] getLesserKey(byte @Nullable [] first, byte[] second) {
    return first != null && Arrays.compareUnsigned(first, second) < 0 ? first : second;
  }

  private static final class Offer {
    private final TaskHint hint;
    private long offerNanos;
    private Duration interval = Duration.ZERO;

    Offer(TaskHint hint, long nowNanos) {
      this.hint = hint;
      this.offerNanos = nowNanos;
    }
  }

  /** The route's rows that one read has found. It is filled off the loop. */
  private final class Page {
    private final List<BacklogRow> rows = new ArrayList<>();
    private final int maxRowCount;
    private int scannedCount;

    /** Null if the read reached the end of the queue. */
    private byte @Nullable [] nextKey;

    Page(int maxRowCount) {
      this.maxRowCount = maxRowCount;
    }

    /** Returns whether the read continues. */
    boolean visitRow(BacklogRow row) {
      if (BacklogRoute.forRow(routing, row).equals(route)) {
        rows.add(row);
      }
      scannedCount++;
      if (rows.size() == maxRowCount || scannedCount == MAX_SCANNED_ROW_COUNT) {
        nextKey = KeyBuilder.getSuccessor(row.key());
      }
      return nextKey == null;
    }
  }

  /** The changes that a read in progress can miss. */
  private static final class PageLoad {
    private final Set<byte[]> removedKeys = new TreeSet<>(Arrays::compareUnsigned);
    private byte @Nullable [] skippedKey;
  }
}
