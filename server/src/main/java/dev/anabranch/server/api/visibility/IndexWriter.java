package dev.anabranch.server.api.visibility;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueWriter;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the difference between the index rows of two versions of a run. */
final class IndexWriter {
  private static final byte[] EMPTY_VALUE = {};

  private IndexWriter() {}

  /** {@code before} is null for a new run, and {@code after} for one that no longer exists. */
  static void replaceRows(
      KeyValueWriter writer,
      String namespaceId,
      @Nullable WorkflowExecutionInfo before,
      @Nullable WorkflowExecutionInfo after) {
    Set<ByteString> oldPostings = listPostings(namespaceId, before);
    Set<ByteString> newPostings = listPostings(namespaceId, after);
    Sets.difference(oldPostings, newPostings).forEach(key -> writer.delete(key.toByteArray()));
    Sets.difference(newPostings, oldPostings)
        .forEach(key -> writer.put(key.toByteArray(), EMPTY_VALUE));
    ByteString newRowKey = after == null ? ByteString.EMPTY : getRowKey(namespaceId, after);
    if (before != null && !getRowKey(namespaceId, before).equals(newRowKey)) {
      writer.delete(getRowKey(namespaceId, before).toByteArray());
    }
    if (after != null) {
      writer.put(newRowKey.toByteArray(), after.toByteArray());
    }
  }

  private static ByteString getRowKey(String namespaceId, WorkflowExecutionInfo info) {
    return IndexLayout.forRun(namespaceId, info).getRunPrefix().concat(IndexLayout.getRunKey(info));
  }

  private static Set<ByteString> listPostings(
      String namespaceId, @Nullable WorkflowExecutionInfo info) {
    return info == null ? Set.of() : IndexLayout.forRun(namespaceId, info).listPostingKeys(info);
  }
}
