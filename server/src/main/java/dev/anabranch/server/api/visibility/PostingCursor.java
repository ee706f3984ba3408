package dev.anabranch.server.api.visibility;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one term, which are stored in the order of their run keys. It reads them in
 * batches, which grow while a scan uses many of their keys, and shrink while it skips.
 */
final class PostingCursor implements RunKeyFilter.Exact {
  private static final int MIN_BATCH_SIZE = 4;
  private static final int MAX_BATCH_SIZE = 256;

  private final ByteString prefix;
  private final List<byte[]> batch = new ArrayList<>();
  private int batchSize = MIN_BATCH_SIZE;
  private int keyIndex;
  private int usedKeyCount;
  private boolean isLastBatch;

  /** {@code prefix} ends with the term. */
  PostingCursor(ByteString prefix) {
    this.prefix = prefix;
  }

  @Override
  public @Nullable Position seekMatch(Slice slice, Position position) {
    int previousIndex = keyIndex;
    while (keyIndex < batch.size() && !position.containsKey(batch.get(keyIndex))) {
      keyIndex++;
    }
    usedKeyCount += keyIndex > previousIndex ? 1 : 0;
    if (keyIndex == batch.size() && !isLastBatch) {
      readBatch(slice, position);
    }
    return keyIndex < batch.size() ? position.moveTo(batch.get(keyIndex)) : null;
  }

  private void readBatch(Slice slice, Position position) {
    batchSize =
        Math.clamp((long) usedKeyCount * Slice.SEEK_COST / 2, MIN_BATCH_SIZE, MAX_BATCH_SIZE);
    batch.clear();
    keyIndex = 0;
    usedKeyCount = 0;
    slice.scanRows(
        prefix,
        position.getStart(),
        position.getEnd(),
        position.isAscending(),
        (runKey, _) -> batch.add(runKey) && batch.size() < batchSize);
    isLastBatch = batch.size() < batchSize;
  }
}
