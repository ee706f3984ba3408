package dev.anabranch.server.api.visibility;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.server.namespace.attribute.AttributeValues;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.Set;
import java.util.function.Predicate;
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
    ByteString oldRowKey = before == null ? ByteString.EMPTY : getRowKey(namespaceId, before);
    ByteString newRowKey = after == null ? ByteString.EMPTY : getRowKey(namespaceId, after);
    // The row key has the division and the run key, which are also part of each posting.
    Predicate<String> isChanged =
        before != null && after != null && oldRowKey.equals(newRowKey)
            ? attribute -> !AttributeValues.haveEqualValue(before, after, attribute)
            : _ -> true;
    Set<ByteString> oldPostings = listPostings(namespaceId, before, isChanged);
    Set<ByteString> newPostings = listPostings(namespaceId, after, isChanged);
    Sets.difference(oldPostings, newPostings).forEach(key -> writer.delete(key.toByteArray()));
    Sets.difference(newPostings, oldPostings)
        .forEach(key -> writer.put(key.toByteArray(), EMPTY_VALUE));
    if (before != null && !oldRowKey.equals(newRowKey)) {
      writer.delete(oldRowKey.toByteArray());
    }
    if (after != null) {
      writer.put(newRowKey.toByteArray(), after.toByteArray());
    }
  }

  private static ByteString getRowKey(String namespaceId, WorkflowExecutionInfo info) {
    return IndexLayout.forRun(namespaceId, info).getRunPrefix().concat(IndexLayout.getRunKey(info));
  }

  private static Set<ByteString> listPostings(
      String namespaceId, @Nullable WorkflowExecutionInfo info, Predicate<String> attributeFilter) {
    return info == null
        ? Set.of()
        : IndexLayout.forRun(namespaceId, info).listPostingKeys(info, attributeFilter);
  }
}
