package dev.anabranch.server.api.visibility;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.RunCounts;
import dev.anabranch.protocol.visibility.ScanRequest;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.Terms;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Counts a partition's runs by status, and by type and status, so that such counts read no run.
 *
 * <p>A count is the sum of one row per leader session. A session therefore changes a count without
 * reading it first, and later moves the rows of earlier sessions into its own. Clients choose the
 * number of divisions and types, so a session with too many counts in memory starts a new
 * generation of rows.
 */
final class RunCounters {
  private static final int MAX_CACHED_COUNTS = 1024;
  private static final int MAX_READ_TYPE_ROW_COUNT = 4_096;

  /** The epoch and the generation follow the status. */
  private static final int STATUS_OFFSET_FROM_END = Integer.BYTES + 2 * Long.BYTES;

  /** No encoded string has this byte. */
  private static final ByteString END_OF_TYPES = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private final LeaderSession session;
  private final BackgroundPacer pacer;
  private final Map<ByteString, Long> sessionCountsByPrefix = new HashMap<>();
  private final Map<IndexLayout, TypeRecount> recounts = new HashMap<>();
  private long generation;

  RunCounters(LeaderSession session, BackgroundPacer pacer) {
    this.pacer = pacer;
    this.session = session;
  }

  /** Returns empty if the counters cannot answer {@code request}. */
  CompletableFuture<Optional<RunCounts>> readCounts(ScanRequest request) {
    IndexLayout layout = new IndexLayout(request.getNamespaceId(), request.getDivision());
    Filter filter = request.getFilter();
    if (Filters.dependsOnlyOn(filter, List.of(RunField.EXECUTION_STATUS))) {
      return session.readScan(
          reader -> {
            Map<Integer, Long> counts = readStatusCounts(reader, layout);
            counts.keySet().removeIf(status -> !Filters.matchesRun(filter, createRun("", status)));
            return Optional.of(RunCounts.newBuilder().putAllCountsByStatus(counts).build());
          });
    }
    return session
        .readScan(reader -> readTypeCounts(reader, layout, filter))
        .thenApply(
            result -> {
              if (result.needsRecount()) {
                startRecount(layout);
              }
              return result.counts();
            });
  }

  static boolean hasCounters(Filter filter) {
    return Filters.dependsOnlyOn(
        filter, List.of(RunField.EXECUTION_STATUS, RunField.WORKFLOW_TYPE));
  }

  /** Counts {@code run}, with the increment 1, or stops counting it, with -1. */
  void addRun(
      KeyValueWriter writer, IndexLayout layout, WorkflowExecutionInfo run, long increment) {
    addCount(writer, layout.getCountPrefix(run), increment);
    addCount(writer, layout.getTypeCountPrefix(run), increment);
    TypeRecount recount = recounts.get(layout);
    if (recount != null) {
      recount.recordChange(run, increment);
    }
  }

  private record TypeCounts(Optional<RunCounts> counts, boolean needsRecount) {}

  /**
   * The counts by type lack exactly the runs that an earlier release has counted. They are
   * therefore right if their sum is that of the counts by status.
   */
  private static TypeCounts readTypeCounts(
      KeyValueReader reader, IndexLayout layout, Filter filter) {
    Map<Integer, Long> counts = new TreeMap<>();
    long[] missingCount = {
      readStatusCounts(reader, layout).values().stream().mapToLong(Long::longValue).sum()
    };
    int comparisonCount = Filters.countComparisons(filter);
    Slice slice = new Slice(reader, MAX_READ_TYPE_ROW_COUNT);
    slice.scanRows(
        layout.getTypeCountPrefix(),
        ByteString.EMPTY,
        END_OF_TYPES,
        /* isAscending= */ true,
        (key, value) -> {
          String type = new KeyParser(key).readString();
          int status = ByteBuffer.wrap(key).getInt(key.length - STATUS_OFFSET_FROM_END);
          long count = Longs.fromByteArray(value);
          missingCount[0] -= count;
          if (Filters.matchesRun(filter, createRun(type, status))) {
            counts.merge(status, count, Long::sum);
          }
          slice.chargeComparisons(comparisonCount);
          return slice.hasBudget();
        });
    RunCounts result = RunCounts.newBuilder().putAllCountsByStatus(counts).build();
    return new TypeCounts(
        Optional.of(result).filter(_ -> slice.hasBudget() && missingCount[0] == 0),
        slice.hasBudget() && missingCount[0] != 0);
  }

  private static WorkflowExecutionInfo createRun(String type, int status) {
    return WorkflowExecutionInfo.newBuilder()
        .setType(WorkflowType.newBuilder().setName(type))
        .setStatusValue(status)
        .build();
  }

  private void startRecount(IndexLayout layout) {
    TypeRecount recount = new TypeRecount(session, pacer, layout);
    if (recounts.putIfAbsent(layout, recount) == null) {
      Futures.handleOnLoop(
          session.getLoop(),
          recount.countRuns(counts -> replaceTypeCounts(layout, counts)),
          _ -> recounts.remove(layout),
          // The next count by type starts it again.
          _ -> recounts.remove(layout));
    }
  }

  private void replaceTypeCounts(IndexLayout layout, Map<ByteString, Long> counts) {
    ByteString prefix = layout.getTypeCountPrefix();
    session.deleteRange(prefix.toByteArray(), Terms.getPrefixEnd(prefix).toByteArray());
    startGeneration();
    counts.forEach((counter, count) -> addCount(session, counter, count));
  }

  private void startGeneration() {
    sessionCountsByPrefix.clear();
    generation++;
  }

  /** Returns the counts by the number of the status. */
  private static Map<Integer, Long> readStatusCounts(KeyValueReader reader, IndexLayout layout) {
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

  private void addCount(KeyValueWriter writer, ByteString prefix, long increment) {
    if (!sessionCountsByPrefix.containsKey(prefix)) {
      if (sessionCountsByPrefix.size() >= MAX_CACHED_COUNTS) {
        startGeneration();
      }
      mergeEarlierSessions(prefix);
    }
    putSessionRow(writer, prefix, increment);
  }

  private void putSessionRow(KeyValueWriter writer, ByteString prefix, long increment) {
    long count = sessionCountsByPrefix.merge(prefix, increment, Long::sum);
    if (count == 0) {
      writer.delete(getSessionKey(prefix));
    } else {
      writer.put(getSessionKey(prefix), Longs.toByteArray(count));
    }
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
