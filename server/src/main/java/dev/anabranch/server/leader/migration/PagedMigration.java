package dev.anabranch.server.leader.migration;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Processes {@code table} once per partition, a page at a time. The row {@code cursorKey} has the
 * first key of the next page, and is empty after the last page.
 *
 * @param pageHandler processes the page that starts at its argument, and completes with the next
 *     cursor. It runs again for that page after a failure or a change of leader.
 */
record PagedMigration(
    LeaderSession session,
    String description,
    PartitionTable table,
    byte[] cursorKey,
    Function<byte[], CompletableFuture<byte[]>> pageHandler) {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  void start() {
    byte[] firstKey = table.startKey().build();
    continueAt(session.read(reader -> Objects.requireNonNullElse(reader.get(cursorKey), firstKey)));
  }

  private void continueAt(CompletableFuture<byte[]> cursor) {
    Futures.handleOnLoop(
        session.getLoop(),
        cursor,
        key -> {
          if (key.length > 0) {
            continueAt(processPage(key));
          }
        },
        failure -> {
          Failures.reportFailure(description, failure);
          session.getLoop().schedule(RETRY_DELAY, this::start);
        });
  }

  private CompletableFuture<byte[]> processPage(byte[] startKey) {
    return session
        .awaitCommit()
        .thenCompose(_ -> pageHandler.apply(startKey))
        .thenApply(
            nextKey -> {
              session.put(cursorKey, nextKey);
              return nextKey;
            });
  }
}
