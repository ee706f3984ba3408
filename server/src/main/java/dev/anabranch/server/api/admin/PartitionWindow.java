package dev.anabranch.server.api.admin;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one activation of one partition could roll back: the entries of every earlier version that
 * it lacked, except those that the window of an activation in between already covers.
 *
 * @param startMillis 0 if the partition had nothing of {@code firstVersion}
 */
record PartitionWindow(
    long firstVersion, long startMillis, long endMillis, long strandedEventCount) {
  private static final Watermark UNKNOWN_END =
      Watermark.newBuilder().setSequence(Long.MAX_VALUE).setEventCount(Long.MAX_VALUE).build();

  /** Returns the window of each activation that {@code partition} stores, by its version. */
  static Map<Long, PartitionWindow> mapByVersion(
      PartitionStatus partition, List<FailoverRecord> failovers) {
    // For each version, the last position that every later activation so far has had.
    NavigableMap<Long, Watermark> survivingEnds = new TreeMap<>();
    failovers.forEach(failover -> survivingEnds.put(failover.getSourceVersion(), UNKNOWN_END));
    Map<Long, Watermark> storedEnds =
        indexByVersion(Lists.transform(partition.getLogsList(), LogStatus::getWatermark));
    Map<Long, PartitionWindow> windows = new HashMap<>();
    for (LogStatus log : partition.getLogsList()) {
      long version = log.getWatermark().getFailoverVersion();
      SortedMap<Long, Watermark> earlierEnds = survivingEnds.headMap(version);
      createWindow(log.getActivation(), earlierEnds, storedEnds)
          .ifPresent(window -> windows.put(version, window));
    }
    return windows;
  }

  PartitionWindow mergeWindow(PartitionWindow other) {
    return new PartitionWindow(
        Math.min(firstVersion, other.firstVersion),
        Math.min(startMillis, other.startMillis),
        Math.max(endMillis, other.endMillis),
        strandedEventCount + other.strandedEventCount);
  }

  /** Also lowers {@code survivingEnds} to the watermarks of {@code activation}. */
  private static Optional<PartitionWindow> createWindow(
      Activation activation,
      SortedMap<Long, Watermark> survivingEnds,
      Map<Long, Watermark> storedEnds) {
    Map<Long, Watermark> bounds = indexByVersion(activation.getWatermarksList());
    List<Watermark> lackingBounds = new ArrayList<>();
    long strandedEventCount = 0;
    for (Map.Entry<Long, Watermark> end : survivingEnds.entrySet()) {
      Watermark logStart = Watermark.newBuilder().setFailoverVersion(end.getKey()).build();
      Watermark bound = bounds.getOrDefault(end.getKey(), logStart);
      if (bound.getSequence() < end.getValue().getSequence()) {
        long storedEventCount = storedEnds.getOrDefault(end.getKey(), logStart).getEventCount();
        long knownEventCount = Math.min(storedEventCount, end.getValue().getEventCount());
        strandedEventCount += Math.max(0, knownEventCount - bound.getEventCount());
        // A version of which nothing arrived began after the bound of an earlier one.
        if (lackingBounds.isEmpty() || bound.getSequence() > 0) {
          lackingBounds.add(bound);
        }
        end.setValue(bound);
      }
    }
    if (lackingBounds.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new PartitionWindow(
            lackingBounds.getFirst().getFailoverVersion(),
            lackingBounds.stream()
                .mapToLong(Watermark::getCompleteThroughMillis)
                .min()
                .orElseThrow(),
            activation.getActivationTimeMillis(),
            strandedEventCount));
  }

  private static Map<Long, Watermark> indexByVersion(List<Watermark> watermarks) {
    return Maps.uniqueIndex(watermarks, Watermark::getFailoverVersion);
  }
}
