package dev.anabranch.server.api.visibility;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.server.namespace.attribute.Terms;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Counts the runs of one division by type and status, in paced pages, while they change. Releases
 * before 0.4.0 stored no such counters. Call it on the session's loop.
 */
final class TypeRecount {
  private static final int PAGE_COST = 2_048;
  private static final int PACER_COST_PER_PAGE = 32;

  private final LeaderSession session;
  private final BackgroundPacer pacer;
  private final IndexLayout layout;

  /** The current counts of the runs up to the cursor, by the prefix of their counter. */
  private final Map<ByteString, Long> counts = new TreeMap<>(Terms.ORDER);

  /** The current counter of each run after the cursor that has changed; empty if it is gone. */
  private final NavigableMap<ByteString, Optional<ByteString>> changedRuns =
      new TreeMap<>(Terms.ORDER);

  private ByteString cursor = ByteString.EMPTY;

  private record Page(Map<ByteString, ByteString> countersByRunKey, ByteString lastKey) {}

  TypeRecount(LeaderSession session, BackgroundPacer pacer, IndexLayout layout) {
    this.session = session;
    this.pacer = pacer;
    this.layout = layout;
  }

  /** {@code consumer} gets counts that include every change that was recorded before its call. */
  CompletableFuture<Void> countRuns(Consumer<Map<ByteString, Long>> consumer) {
    ByteString pageCursor = cursor;
    return session
        .awaitCommit()
        .thenCompose(_ -> session.readBulk(reader -> readPage(reader, pageCursor)))
        .thenCompose(
            page -> {
              addPage(page);
              if (cursor.equals(Filters.END_OF_TERMS)) {
                consumer.accept(counts);
                return completedFuture(null);
              }
              return pacer.acquirePermit(PACER_COST_PER_PAGE).thenCompose(_ -> countRuns(consumer));
            });
  }

  /** Records that {@code run} was added, with the increment 1, or removed, with -1. */
  void recordChange(WorkflowExecutionInfo run, long increment) {
    ByteString runKey = IndexLayout.getRunKey(run);
    ByteString counter = layout.getTypeCountPrefix(run);
    if (Terms.ORDER.compare(runKey, cursor) <= 0) {
      counts.merge(counter, increment, Long::sum);
    } else {
      changedRuns.put(runKey, Optional.of(counter).filter(_ -> increment > 0));
    }
  }

  private void addPage(Page page) {
    cursor = page.lastKey();
    Map<ByteString, Optional<ByteString>> changes = changedRuns.headMap(cursor, true);
    page.countersByRunKey().keySet().removeIf(changes::containsKey);
    page.countersByRunKey().values().forEach(this::countRun);
    changes.values().forEach(counter -> counter.ifPresent(this::countRun));
    changes.clear();
  }

  private void countRun(ByteString counter) {
    counts.merge(counter, 1L, Long::sum);
  }

  private Page readPage(KeyValueReader reader, ByteString pageCursor) {
    NavigableMap<ByteString, ByteString> countersByRunKey = new TreeMap<>(Terms.ORDER);
    Slice slice = new Slice(reader, PAGE_COST);
    slice.scanRows(
        layout.getRunPrefix(),
        Position.fromCursor(pageCursor, true).getStart(),
        Filters.END_OF_TERMS,
        /* isAscending= */ true,
        (runKey, row) -> {
          WorkflowExecutionInfo run = StoredRows.parseRow(WorkflowExecutionInfo.parser(), row);
          countersByRunKey.put(ByteString.copyFrom(runKey), layout.getTypeCountPrefix(run));
          return slice.hasBudget();
        });
    return new Page(
        countersByRunKey, slice.hasBudget() ? Filters.END_OF_TERMS : countersByRunKey.lastKey());
  }
}
