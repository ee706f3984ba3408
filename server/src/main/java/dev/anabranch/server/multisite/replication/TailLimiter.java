package dev.anabranch.server.multisite.replication;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the sum of the cached segments of a partition's origin logs. While a site is down, the log
 * of every namespace would otherwise keep a full tail.
 */
final class TailLimiter {
  /** The size of each tail at its last commit, oldest commit first. It can have shrunk since. */
  private final SequencedMap<OriginLog, Long> tailBytesByLog = new LinkedHashMap<>();

  private long totalBytes;

  void recordCommit(OriginLog log) {
    Long previousBytes = tailBytesByLog.putLast(log, log.getTailBytes());
    totalBytes += log.getTailBytes() - (previousBytes == null ? 0 : previousBytes);
    while (totalBytes > OriginLog.MAX_TAIL_BYTES) {
      Map.Entry<OriginLog, Long> oldest = tailBytesByLog.pollFirstEntry();
      totalBytes -= oldest.getValue();
      oldest.getKey().clearTail();
    }
  }
}
