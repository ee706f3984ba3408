package dev.anabranch.server.api.visibility;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.server.namespace.attribute.Terms;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Counts a partition's runs by status, so that a count without a filter reads no run.
 *
 * <p>A count is the sum of one row per leader session. A session therefore changes a count without
 * reading it first, and later moves the rows of earlier sessions into its own. Clients choose the
 * number of divisions, so a session with too many counts in memory starts a new generation of rows.
 */
final class RunCounters {
  private static final int MAX_CACHED_COUNTS = 1024;

  private final LeaderSession session;
  private final Map<ByteString, Long> sessionCountsByPrefix = new HashMap<>();
  private long generation;

  RunCounters(LeaderSession session) {
    this.session = session;
  }

  /** Returns the counts by the number of the status. */
  static Map<Integer, Long> readCounts(KeyValueReader reader, IndexLayout layout) {
    ByteString prefix = layout.getCountPrefix();
    Map<Integer, Long> counts = new TreeMap<>();
    reader.scan(
        prefix.toByteArray(),
        Terms.getPrefixEnd(prefix).toByteArray(),
        (key, value) -> {
          int status =
              Ints.fromByteArray(ByteString.copyFrom(key).substring(prefix.size()).toByteArray());
          counts.merge(status, Longs.fromByteArray(value), Long::sum);
          return true;
        });
    return counts;
  }

  void addCount(KeyValueWriter writer, IndexLayout layout, int status, long increment) {
    ByteString prefix =
        layout.getCountPrefix().concat(ByteString.copyFrom(Ints.toByteArray(status)));
    if (!sessionCountsByPrefix.containsKey(prefix)) {
      if (sessionCountsByPrefix.size() >= MAX_CACHED_COUNTS) {
        sessionCountsByPrefix.clear();
        generation++;
      }
      mergeEarlierSessions(prefix);
    }
    putSessionRow(writer, prefix, increment);
  }

  private void putSessionRow(KeyValueWriter writer, ByteString prefix, long increment) {
    long count = sessionCountsByPrefix.merge(prefix, increment, Long::sum);
    writer.put(getSessionKey(prefix), Longs.toByteArray(count));
  }

  private void mergeEarlierSessions(ByteString prefix) {
    byte[] sessionKey = getSessionKey(prefix);
    long readGeneration = generation;
    CompletableFuture<Void> commit =
        generation == 0 ? CompletableFuture.completedFuture(null) : session.awaitCommit();
    Futures.handleOnLoop(
        session.getLoop(),
        commit.thenCompose(
            _ -> session.read(reader -> readRows(reader, prefix.toByteArray(), sessionKey))),
        rows -> {
          // A later generation can have read the same rows.
          if (generation == readGeneration) {
            rows.forEach(
                (key, count) -> {
                  session.delete(key.toByteArray());
                  putSessionRow(session, prefix, count);
                });
          }
        },
        // The read fails only when the session has closed. The rows still sum to the count.
        _ -> {});
  }

  private static Map<ByteString, Long> readRows(
      KeyValueReader reader, byte[] startKey, byte[] endKey) {
    Map<ByteString, Long> rows = new TreeMap<>(Terms.ORDER);
    reader.scan(
        startKey,
        endKey,
        (key, value) -> {
          rows.put(ByteString.copyFrom(key), Longs.fromByteArray(value));
          return true;
        });
    return rows;
  }

  private byte[] getSessionKey(ByteString prefix) {
    return Bytes.concat(
        prefix.toByteArray(), Longs.toByteArray(session.getEpoch()), Longs.toByteArray(generation));
  }
}
