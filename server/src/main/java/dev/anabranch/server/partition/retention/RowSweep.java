package dev.anabranch.server.partition.retention;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Processes the rows of a table in key order, per namespace, while they are due.
 *
 * <p>It remembers each namespace's first unprocessed key. So it reads nothing while that key is not
 * due, and crosses the tombstones of processed rows only once per session.
 */
final class RowSweep {
  private static final int PAGE_SIZE = 64;
  private static final byte[] EMPTY_VALUE = {};
  private static final Duration REVISIT_DELAY = Duration.ofMinutes(10);

  private final WorkflowStore store;
  private final LeaderSession session;
  private final PartitionTable table;
  private final RowHandler handler;
  private final Map<String, Cursor> cursors = new HashMap<>();
  private final Set<String> pendingNamespaceIds = new LinkedHashSet<>();

  /** Each method receives the fields of a key that follow the namespace ID. */
  interface RowHandler {
    boolean isDue(String namespaceId, KeyParser fields);

    /** Completes with false to stop at this row until the next sweep. */
    CompletableFuture<Boolean> processRow(String namespaceId, KeyParser fields);
  }

  private static final class Cursor {
    // Null if the namespace has no unprocessed row.
    byte @Nullable [] nextKey;
    // The first row that the sweep has passed and will visit again.
    byte @Nullable [] skippedKey;
    boolean hasScanned;
    boolean isSweeping;

    boolean isFinished() {
      return hasScanned && !isSweeping && nextKey == null;
    }

    void moveBackTo(byte[] key) {
      if (nextKey == null || Arrays.compareUnsigned(key, nextKey) < 0) {
        nextKey = key;
      }
    }
  }

  RowSweep(WorkflowStore store, PartitionTable table, RowHandler handler) {
    this.store = store;
    this.session = store.getSession();
    this.table = table;
    this.handler = handler;
  }

  static List<byte[]> readKeys(KeyValueReader reader, byte[] startKey, byte[] endKey, int limit) {
    List<byte[]> keys = new ArrayList<>();
    reader.scan(startKey, endKey, (key, _) -> keys.add(key) && keys.size() < limit);
    return keys;
  }

  void addRow(String namespaceId, byte[] key) {
    addRow(namespaceId, key, EMPTY_VALUE);
  }

  void addRow(String namespaceId, byte[] key, byte[] value) {
    session.put(key, value);
    returnToRow(namespaceId, key);
  }

  /** Makes the next sweep start at or before the row {@code key}. */
  void returnToRow(String namespaceId, byte[] key) {
    getCursor(namespaceId).moveBackTo(key);
    pendingNamespaceIds.add(namespaceId);
  }

  /** Makes the sweep return to the row {@code key}, which it passes unprocessed, after a delay. */
  void revisitRow(String namespaceId, byte[] key) {
    Cursor cursor = getCursor(namespaceId);
    if (cursor.skippedKey == null) {
      session
          .getLoop()
          .schedule(
              REVISIT_DELAY,
              () -> {
                cursor.moveBackTo(requireNonNull(cursor.skippedKey));
                cursor.skippedKey = null;
                pendingNamespaceIds.add(namespaceId);
              });
    }
    if (cursor.skippedKey == null || Arrays.compareUnsigned(key, cursor.skippedKey) < 0) {
      cursor.skippedKey = key;
    }
  }

  /** Omits the namespaces that have never been swept, and those without an unprocessed row. */
  List<String> listPendingNamespaceIds() {
    pendingNamespaceIds.removeIf(namespaceId -> getCursor(namespaceId).isFinished());
    return List.copyOf(pendingNamespaceIds);
  }

  void sweepNamespace(String namespaceId) {
    Cursor cursor = getCursor(namespaceId);
    byte[] startKey =
        cursor.hasScanned ? cursor.nextKey : table.startKey().addString(namespaceId).build();
    if (cursor.isSweeping
        || startKey == null
        || (cursor.hasScanned && !handler.isDue(namespaceId, parseFields(startKey)))) {
      return;
    }
    // Rows that are added from now on set the cursor again. The read sees all earlier ones.
    cursor.nextKey = null;
    cursor.isSweeping = true;
    pendingNamespaceIds.add(namespaceId);
    byte[] endKey = table.startKey().addString(namespaceId).buildPrefixEnd();
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        session
            .awaitCommit()
            .thenCompose(
                _ -> session.read(reader -> readKeys(reader, startKey, endKey, PAGE_SIZE))),
        keys -> {
          cursor.hasScanned = true;
          processRows(namespaceId, keys, 0);
        },
        failure -> {
          Failures.reportFailure(table, failure);
          cursor.hasScanned = false;
          cursor.isSweeping = false;
        });
  }

  private void processRows(String namespaceId, List<byte[]> keys, int index) {
    Cursor cursor = getCursor(namespaceId);
    if (index == keys.size()) {
      cursor.isSweeping = false;
      return;
    }
    byte[] key = keys.get(index);
    if (index == PAGE_SIZE - 1) {
      stopAt(cursor, key);
      sweepNamespace(namespaceId);
      return;
    }
    CompletableFuture<Boolean> processed =
        handler.isDue(namespaceId, parseFields(key))
            ? handler.processRow(namespaceId, parseFields(key))
            : completedFuture(false);
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        processed,
        continues -> {
          if (continues) {
            processRows(namespaceId, keys, index + 1);
          } else {
            stopAt(cursor, key);
          }
        },
        failure -> {
          switch (Failures.reportFailure(table, failure).getCode()) {
            case UNAVAILABLE, RESOURCE_EXHAUSTED -> stopAt(cursor, key);
            default -> {
              // One workflow must not block the rest.
              revisitRow(namespaceId, key);
              processRows(namespaceId, keys, index + 1);
            }
          }
        });
  }

  private static void stopAt(Cursor cursor, byte[] key) {
    cursor.moveBackTo(key);
    cursor.isSweeping = false;
  }

  private Cursor getCursor(String namespaceId) {
    return cursors.computeIfAbsent(namespaceId, _ -> new Cursor());
  }

  private static KeyParser parseFields(byte[] key) {
    KeyParser parser = new KeyParser(key);
    parser.readByte();
    parser.readString();
    return parser;
  }
}
