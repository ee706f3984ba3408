package dev.anabranch.server.partition;

import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.replication.Watermark;
import java.util.List;

/** Tells which stranded transitions can still reach a partition. Called on its loop. */
public interface LagWindows {
  /**
   * Returns whether transitions that a forced or automatic failover stranded can still arrive. The
   * window closes when the source site has seen a later version and its whole log is here, or when
   * that site is retired.
   */
  default boolean hasOpenLagWindow(String namespaceId) {
    return !listAwaitedVersions(namespaceId).isEmpty();
  }

  /** Returns the source version of each failover whose window is open in that sense. */
  List<Long> listAwaitedVersions(String namespaceId);

  /**
   * Returns how much of {@code version} the next version was activated with. The rest was stranded.
   */
  Watermark getWindowStart(String namespaceId, long version);

  /**
   * Returns whether one of {@code segments} reaches into such a window whose entries are still
   * arriving.
   */
  boolean hasPartialTail(String namespaceId, List<HistorySegment> segments);
}
