package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.runtime.Futures;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the segments and snapshot pages of one partition hold of the node's budgets for one site: a
 * part of the link, and memory if they are read from the store. Confined to the partition's loop.
 */
final class SegmentPermits {
  private final ReplicationSession session;
  private final LinkScheduler scheduler;
  private final BacklogWindow backlogWindow;
  private final Set<Permit> permits = new LinkedHashSet<>();

  SegmentPermits(ReplicationSession session, String site, BacklogWindow backlogWindow) {
    this.session = session;
    this.scheduler = session.context().getBudgets(site).linkScheduler();
    this.backlogWindow = backlogWindow;
  }

  /** The session must be open. */
  Permit requestPermit(int maxBytes, long lagMillis) {
    Permit permit = new Permit(scheduler.requestPermit(maxBytes, lagMillis));
    permits.add(permit);
    return permit;
  }

  /** See {@link LinkScheduler#startProbe}. */
  Runnable startProbe() {
    return scheduler.startProbe();
  }

  void close() {
    List.copyOf(permits).forEach(Permit::releaseBytes);
  }

  /** The budgets of one segment. */
  final class Permit {
    private final LinkScheduler.Permit link;
    private BacklogWindow.@Nullable Permit memory;

    private Permit(LinkScheduler.Permit link) {
      this.link = link;
    }

    void awaitLink(Runnable continuation) {
      session.runWhenGranted(link.getGrant(), continuation);
    }

    void awaitMemory(Runnable continuation) {
      memory = backlogWindow.requestPermit();
      session.runWhenGranted(memory.getGrant(), continuation);
    }

    int getMaxBytes() {
      return link.getByteCount();
    }

    /** Moves the current wait, if there is one, ahead of those of other partitions. */
    void raisePriority() {
      link.raisePriority();
      if (memory != null) {
        memory.raisePriority();
      }
    }

    /** The link is free at the first response. The memory is held until the segment is stored. */
    <R> void trackCall(
        CompletableFuture<R> call, int segmentBytes, Function<R, OptionalLong> processingNanos) {
      if (memory != null) {
        memory.setByteCount(segmentBytes);
      }
      link.recordSend(segmentBytes);
      // Not on the loop, whose queue would count as a delay of the link.
      Futures.handleOutcome(
          call,
          (response, failure) -> {
            if (failure == null) {
              link.recordResponse(processingNanos.apply(response));
            }
            link.releaseBytes();
          });
    }

    void releaseBytes() {
      permits.remove(this);
      link.releaseBytes();
      if (memory != null) {
        memory.releaseBytes();
      }
    }
  }
}
