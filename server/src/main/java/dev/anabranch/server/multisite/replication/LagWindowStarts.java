package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.Watermark;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * For each failover version of a namespace in one partition, the last sequence that every later
 * activation had. Each activation lists all earlier versions, so this is computed once for all.
 */
final class LagWindowStarts {
  private final long latestVersion;

  /** A version below {@code latestVersion} that is absent has the sequence 0. */
  private final NavigableMap<Long, Long> sequencesByVersion = new TreeMap<>();

  LagWindowStarts(NavigableMap<Long, Activation> activationsByVersion) {
    Map.Entry<Long, Activation> latest = activationsByVersion.lastEntry();
    latestVersion = latest == null ? Long.MIN_VALUE : latest.getKey();
    if (latest != null) {
      sequencesByVersion.putAll(indexSequences(latest.getValue()));
    }
    activationsByVersion.forEach(
        (activatedVersion, activation) -> {
          Map<Long, Long> sequences = indexSequences(activation);
          sequencesByVersion
              .headMap(activatedVersion)
              .replaceAll((version, start) -> Math.min(start, sequences.getOrDefault(version, 0L)));
        });
  }

  long limitSequence(long version, long sequence) {
    return version >= latestVersion
        ? sequence
        : Math.min(sequence, sequencesByVersion.getOrDefault(version, 0L));
  }

  private static Map<Long, Long> indexSequences(Activation activation) {
    Map<Long, Long> sequences = new HashMap<>();
    for (Watermark watermark : activation.getWatermarksList()) {
      sequences.put(watermark.getFailoverVersion(), watermark.getSequence());
    }
    return sequences;
  }
}
