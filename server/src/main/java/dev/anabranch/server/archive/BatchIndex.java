package dev.anabranch.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.archive.IndexShard;
import dev.anabranch.server.objectstore.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the batches of a {@link BatchLog} by workflow ID, run ID or close time. Blocking and
 * thread-safe.
 *
 * <p>Each complete {@link IndexBlock} has shards, which derive from its batches. Any node can
 * therefore write them, and a reader replaces a missing or damaged one by the blocks below it. A
 * new batch also gets a shard of its own, which is needed only if the batch is lost.
 */
public final class BatchIndex {
  private final ObjectStore store;
  private final String directory;
  private final BatchLog log;

  BatchIndex(ObjectStore store, String directory, BatchLog log) {
    this.store = store;
    this.directory = directory;
    this.log = log;
  }

  /** An empty {@code runId} stands for all runs of the workflow. */
  public static long hashKey(String workflowId, String runId) {
    return Hashing.farmHashFingerprint64().hashString(runId + "/" + workflowId, UTF_8).asLong();
  }

  /** Like {@link BatchLog#countBatches}, and includes the lost last batches that have a shard. */
  public long countBatches(long knownCount) {
    long batchCount = log.countBatches(knownCount);
    while (hasBatchShard(batchCount)) {
      batchCount = log.countBatches(batchCount + 1);
    }
    return batchCount;
  }

  /** Returns whether the batch {@code number} has a shard of its own, which outlasts its loss. */
  public boolean hasBatchShard(long number) {
    return hasShard(new IndexBlock(0, number), 0);
  }

  /** Returns whether the log has been corrected after the loss {@code lossVersion}. */
  public boolean hasCorrectionMark(long lossVersion) {
    return store.readRange(getCorrectionKey(lossVersion), 0, 1) != null;
  }

  /** Returns false if the mark exists. */
  public boolean createCorrectionMark(long lossVersion) {
    log.requireMarker();
    return store.createObject(getCorrectionKey(lossVersion), ByteString.copyFromUtf8("\n"));
  }

  private String getCorrectionKey(long lossVersion) {
    return directory + "/corrections/" + lossVersion;
  }

  /** Returns whether a stored shard has the key {@code hash} for the batch {@code number}. */
  public boolean hasStoredKey(long number, long hash) {
    for (int level = 0; level <= IndexBlock.MAX_LEVEL; level++) {
      IndexBlock block = IndexBlock.getEnclosingBlock(level, number);
      IndexShard shard = findStoredShard(block, block.selectShard(hash));
      if (shard != null && listBatches(shard, hash).contains(number)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the numbers of the batches of {@code block} that can have the key {@code hash}. */
  public List<Long> findBatches(IndexBlock block, long hash) {
    IndexShard shard = readShard(block, block.selectShard(hash));
    List<Long> numbers = new ArrayList<>(shard.getDamagedBatchNumbersList());
    numbers.addAll(listBatches(shard, hash));
    return numbers;
  }

  private static List<Long> listBatches(IndexShard shard, long hash) {
    List<Long> numbers = new ArrayList<>();
    for (int index = 0; index < shard.getHashesCount(); index++) {
      if (shard.getHashes(index) == hash) {
        numbers.add(shard.getBatchNumbers(index));
      }
    }
    return numbers;
  }

  /**
   * Returns the first batch from {@code number} that can have a close time in {@code closeMillis},
   * or {@code endNumber}.
   */
  public long skipBatches(long number, long endNumber, Range<Long> closeMillis) {
    long nextNumber = number;
    IndexBlock block = IndexBlock.findLargestBlock(nextNumber, endNumber);
    while (block.level() > 0) {
      IndexShard shard = findStoredShard(block, 0);
      if (shard == null || mayOverlap(shard, closeMillis)) {
        block = new IndexBlock(block.level() - 1, nextNumber);
      } else {
        nextNumber = block.getEndNumber();
        block = IndexBlock.findLargestBlock(nextNumber, endNumber);
      }
    }
    return nextNumber;
  }

  /**
   * Writes the missing shards of the blocks that end after {@code number} and by {@code endNumber}.
   */
  public void writeShards(long number, long endNumber) {
    for (long next = Math.max(number, endNumber - IndexBlock.FAN_OUT); next < endNumber; next++) {
      writeBatchShard(new IndexBlock(0, next));
    }
    IndexBlock.listBlocks(endNumber).stream()
        .filter(block -> block.getEndNumber() > number)
        .forEach(this::writeBlock);
  }

  private static boolean mayOverlap(IndexShard shard, Range<Long> closeMillis) {
    return shard.getDamagedBatchNumbersCount() > 0
        || (shard.getMinCloseMillis() <= shard.getMaxCloseMillis()
            && closeMillis.isConnected(
                Range.closed(shard.getMinCloseMillis(), shard.getMaxCloseMillis())));
  }

  private void writeBatchShard(IndexBlock block) {
    if (!hasShard(block, 0)) {
      IndexShard shard = indexBatch(block.firstNumber());
      if (shard.getDamagedBatchNumbersCount() == 0) {
        storeShard(block, 0, shard);
      }
    }
  }

  private void storeShard(IndexBlock block, int shard, IndexShard content) {
    ByteString bytes = content.toByteString();
    ByteString checksum = ByteString.copyFrom(Ints.toByteArray(BatchFormat.computeChecksum(bytes)));
    store.createObject(getKey(block, shard), checksum.concat(bytes));
  }

  /** Shards are written in order, so the last one shows that all are. */
  private void writeBlock(IndexBlock block) {
    int shardCount = block.getShardCount();
    if (block.level() == 0 || hasShard(block, shardCount - 1)) {
      return;
    }
    block.listChildren().forEach(this::writeBlock);
    int groupSize = Math.min(shardCount, IndexBlock.FAN_OUT);
    for (int firstShard = 0; firstShard < shardCount; firstShard += groupSize) {
      if (!hasShard(block, firstShard + groupSize - 1)) {
        IndexShard group = mergeChildren(block, firstShard);
        for (int shard = firstShard; shard < firstShard + groupSize; shard++) {
          storeShard(block, shard, selectEntries(group, block, shard));
        }
      }
    }
  }

  private IndexShard readShard(IndexBlock block, int shard) {
    if (block.level() == 0) {
      return indexBatch(block.firstNumber());
    }
    IndexShard stored = findStoredShard(block, shard);
    return stored != null ? stored : selectEntries(mergeChildren(block, shard), block, shard);
  }

  /** The result includes the entries of {@code shard} and of the 15 other shards of its group. */
  private IndexShard mergeChildren(IndexBlock block, int shard) {
    IndexShard.Builder merged = createEmptyShard();
    for (IndexBlock child : block.listChildren()) {
      IndexShard part = readShard(child, shard / IndexBlock.FAN_OUT);
      merged
          .addAllHashes(part.getHashesList())
          .addAllBatchNumbers(part.getBatchNumbersList())
          .addAllDamagedBatchNumbers(part.getDamagedBatchNumbersList());
      extendTimes(merged, part.getMinCloseMillis(), part.getMaxCloseMillis());
    }
    return merged.build();
  }

  private static IndexShard selectEntries(IndexShard group, IndexBlock block, int shard) {
    IndexShard.Builder selected = group.toBuilder().clearHashes().clearBatchNumbers();
    for (int index = 0; index < group.getHashesCount(); index++) {
      if (block.selectShard(group.getHashes(index)) == shard) {
        selected.addHashes(group.getHashes(index)).addBatchNumbers(group.getBatchNumbers(index));
      }
    }
    return selected.build();
  }

  private IndexShard indexBatch(long number) {
    IndexShard.Builder shard = createEmptyShard();
    Manifest manifest;
    try {
      manifest = log.readBatch(number).manifest();
    } catch (ApiException failure) {
      if (!BatchLog.isDamage(failure)) {
        throw failure;
      }
      IndexShard stored = findStoredShard(new IndexBlock(0, number), 0);
      return stored != null ? stored : shard.addDamagedBatchNumbers(number).build();
    }
    Set<Long> hashes = new LinkedHashSet<>();
    for (Manifest.Run run : manifest.runs()) {
      hashes.add(hashKey(run.workflowId(), ""));
      hashes.add(hashKey(run.workflowId(), run.runId()));
      extendTimes(shard, run.closeTimeMillis(), run.closeTimeMillis());
    }
    for (Manifest.Supersession supersession : manifest.supersessions()) {
      hashes.add(hashKey(supersession.workflowId(), ""));
      hashes.add(hashKey(supersession.workflowId(), supersession.newRunId()));
    }
    hashes.forEach(hash -> shard.addHashes(hash).addBatchNumbers(number));
    return shard.build();
  }

  private @Nullable IndexShard findStoredShard(IndexBlock block, int shard) {
    String key = getKey(block, shard);
    ByteString object = store.readObject(key);
    if (object == null) {
      return null;
    }
    try {
      if (object.size() < Integer.BYTES) {
        throw new IOException("it has no checksum");
      }
      ByteString bytes = object.substring(Integer.BYTES);
      BatchFormat.requireChecksum(bytes, object.asReadOnlyByteBuffer().getInt(), "the index");
      return IndexShard.parseFrom(bytes);
    } catch (IOException failure) {
      log.logDamage(key, failure);
      return null;
    }
  }

  private static IndexShard.Builder createEmptyShard() {
    return IndexShard.newBuilder().setMinCloseMillis(Long.MAX_VALUE);
  }

  private static void extendTimes(IndexShard.Builder shard, long minMillis, long maxMillis) {
    shard.setMinCloseMillis(Math.min(shard.getMinCloseMillis(), minMillis));
    shard.setMaxCloseMillis(Math.max(shard.getMaxCloseMillis(), maxMillis));
  }

  private boolean hasShard(IndexBlock block, int shard) {
    return store.readRange(getKey(block, shard), 0, 1) != null;
  }

  private String getKey(IndexBlock block, int shard) {
    return String.format(
        Locale.ROOT, "%s/%d/%09d-%04d", directory, block.level(), block.firstNumber(), shard);
  }
}
