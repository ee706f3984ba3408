package dev.anabranch.server.api.visibility;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;

/**
 * Decides which of a node's scans runs its next slice. Thread-safe.
 *
 * <p>It queues no more slices than there are scan threads, so the first slice of a scan, which
 * needs no permit, waits for one slice at most. The query that has run the fewest slices on this
 * node is next. Within a factor of two the oldest scan is, so that few scans are partly done.
 */
final class ScanScheduler {
  /** The run keys that all scans of a node sort in memory, about 28 MiB. */
  private static final int MAX_SORTED_KEY_COUNT = 256 << 10;

  private final Semaphore memoryPermits =
      new Semaphore(MAX_SORTED_KEY_COUNT / RangeCollector.KEYS_PER_PERMIT);
  private final Map<Long, Query> queriesById = new HashMap<>();

  /** From the oldest. */
  private final Set<Ticket> tickets = new LinkedHashSet<>();

  private int freePermitCount;

  private static final class Query {
    int ticketCount;
    int sliceCount;
  }

  ScanScheduler(int permitCount) {
    this.freePermitCount = permitCount;
  }

  Semaphore getMemoryPermits() {
    return memoryPermits;
  }

  /** {@code grantListener} runs on any thread, once for each request. It must not block. */
  synchronized Ticket openTicket(long queryId, Runnable grantListener) {
    Query query = queriesById.computeIfAbsent(queryId, _ -> new Query());
    query.ticketCount++;
    Ticket ticket = new Ticket(queryId, query, grantListener);
    tickets.add(ticket);
    return ticket;
  }

  private void grantPermit() {
    if (freePermitCount > 0) {
      tickets.stream()
          .filter(ticket -> ticket.isWaiting)
          .max(
              Comparator.comparingInt(
                  ticket -> Integer.numberOfLeadingZeros(ticket.query.sliceCount)))
          .ifPresent(Ticket::takePermit);
    }
  }

  /** The state of one partition's scan. */
  final class Ticket {
    private final long queryId;
    private final Query query;
    private final Runnable grantListener;
    private boolean isWaiting;
    private boolean hasPermit;

    private Ticket(long queryId, Query query, Runnable grantListener) {
      this.queryId = queryId;
      this.query = query;
      this.grantListener = grantListener;
    }

    /** Returns the permits that all scans of the query have had on this node. */
    int getQuerySliceCount() {
      synchronized (ScanScheduler.this) {
        return query.sliceCount;
      }
    }

    /** Releases the permit of the previous slice, and waits for the next one. */
    void requestPermit() {
      synchronized (ScanScheduler.this) {
        isWaiting = true;
        releasePermit();
      }
    }

    /** Call it once. */
    void close() {
      synchronized (ScanScheduler.this) {
        tickets.remove(this);
        if (--query.ticketCount == 0) {
          queriesById.remove(queryId);
        }
        if (hasPermit) {
          releasePermit();
        }
      }
    }

    private void takePermit() {
      isWaiting = false;
      hasPermit = true;
      freePermitCount--;
      query.sliceCount++;
      grantListener.run();
    }

    private void releasePermit() {
      freePermitCount += hasPermit ? 1 : 0;
      hasPermit = false;
      grantPermit();
    }
  }
}
