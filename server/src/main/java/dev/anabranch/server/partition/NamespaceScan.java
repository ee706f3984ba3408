package dev.anabranch.server.partition;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.function.BiConsumer;

/** Visits one namespace's rows of a table whose keys start with a workflow key. Blocking. */
public final class NamespaceScan {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final KeyValueReader reader;
  private final ByteString prefix;
  private final byte[] endKey;
  private int rowCount;
  private long byteCount;
  private ByteString nextPageToken = ByteString.EMPTY;

  public NamespaceScan(KeyValueReader reader, PartitionTable table, String namespaceId) {
    this.reader = reader;
    this.prefix = ByteString.copyFrom(table.startKey().addString(namespaceId).build());
    this.endKey = table.startKey().addString(namespaceId).buildPrefixEnd();
  }

  public void scanAll(BiConsumer<WorkflowKey, byte[]> visitor) {
    reader.scan(
        prefix.toByteArray(),
        endKey,
        (key, value) -> {
          visitor.accept(WorkflowKey.parseKey(key), value);
          return true;
        });
  }

  /** Visits one page. Returns the token of the next, which is empty after the last. */
  public ByteString scanPage(
      ByteString pageToken, int maxRowCount, BiConsumer<WorkflowKey, byte[]> visitor) {
    // A token is a key without the prefix, so no token can reach another namespace's rows.
    reader.scan(
        prefix.concat(pageToken).toByteArray(),
        endKey,
        (key, value) -> {
          if (rowCount++ >= maxRowCount || byteCount >= MAX_PAGE_BYTES) {
            nextPageToken = ByteString.copyFrom(key).substring(prefix.size());
            return false;
          }
          byteCount += value.length;
          visitor.accept(WorkflowKey.parseKey(key), value);
          return true;
        });
    return nextPageToken;
  }
}
