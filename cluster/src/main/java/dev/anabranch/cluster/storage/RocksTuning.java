package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MergeOperator;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.TablePropertiesCollectorFactory;

/**
 * RocksDB options that are derived from one memory budget. Half of it is for memtables. The other
 * half is a block cache that also holds indexes and filters, so memory does not grow with the data.
 */
final class RocksTuning implements AutoCloseable {
  /**
   * The key prefix that filters hold besides whole keys. It affects only speed, and fits a key
   * space, a table, a namespace ID and the hash of a workflow ID.
   */
  static final int FILTER_PREFIX_BYTES = 44;

  static final int SLOWDOWN_LEVEL_0_FILE_COUNT = 48;
  static final long SLOWDOWN_PENDING_BYTES = 64L << 30;

  private static final long MEBIBYTE = 1 << 20;
  private static final long MIN_BUDGET_BYTES = 8 * MEBIBYTE;
  private static final long MAX_MEMTABLE_BYTES = 128 * MEBIBYTE;

  /**
   * With the default budget a memtable then holds a whole log segment. A smaller one is flushed
   * just before each checkpoint, whose own flush adds a nearly empty file to level 0.
   */
  private static final int MAX_MEMTABLE_COUNT = 3;

  /** The share of the block cache from which data blocks cannot evict indexes and filters. */
  private static final double INDEX_CACHE_SHARE = 0.8;

  /** Covers 1 TiB in files of 64 MiB. RocksDB lowers it to the limit of the process. */
  private static final int MAX_OPEN_FILE_COUNT = 16_384;

  private static final int BLOCK_BYTES = 4 * 1024;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int MIN_LEVEL_0_FILE_COUNT = 10;
  private static final int MAX_LEVEL_0_FILE_COUNT = 14;

  private static final int COMPACTION_READ_BYTES = 256 * 1024;

  /** A flush or compaction computes this much output between two waits for the rate limiter. */
  private static final int FILE_BUFFER_BYTES = 128 * 1024;

  private static final int BASE_LEVEL_MEMTABLE_COUNT = 8;
  private static final int LEVEL_SIZE_MULTIPLIER = 4;
  private static final int MAX_COMPACTION_COUNT = 4;
  private static final int LEVEL_COUNT = 7;

  private static final long DELETED_BYTES_PER_SECOND = 256 * MEBIBYTE;
  private static final long DELETION_CHUNK_BYTES = 4 * MEBIBYTE;
  private static final double MAX_UNDELETED_STORE_RATIO = 4;

  private final Cache blockCache;
  private final SstFileManager fileManager = createFileManager();

  private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);

  // Timer and backlog rows are queues: compact a file that is half tombstones, before scans have
  // to skip them. A window of consecutive rows would select every flushed file.
  private final TablePropertiesCollectorFactory deletionCollector =
      TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(0, 0, 0.5);

  private final MergeOperator appendOperator = new StringAppendOperator("");
  private final CompactionPacer compactionPacer;
  private final long maxCompactionBytes;
  private final Options options = createOptionsWithInsertHints();

  RocksTuning(long memoryBudgetBytes) {
    checkArgument(
        memoryBudgetBytes >= MIN_BUDGET_BYTES,
        "memoryBudgetBytes must be at least %s: %s",
        MIN_BUDGET_BYTES,
        memoryBudgetBytes);
    long memtableBytes = Math.min(memoryBudgetBytes / 2 / MAX_MEMTABLE_COUNT, MAX_MEMTABLE_BYTES);
    compactionPacer = new CompactionPacer(memtableBytes);
    maxCompactionBytes = MAX_LEVEL_0_FILE_COUNT * memtableBytes + getBaseLevelBytes(memtableBytes);
    blockCache =
        new LRUCache(
            memoryBudgetBytes - memtableBytes * MAX_MEMTABLE_COUNT,
            /* numShardBits= */ -1,
            /* strictCapacityLimit= */ false,
            INDEX_CACHE_SHARE);
    options
        .setCreateIfMissing(true)
        .setMergeOperator(appendOperator)
        .setSstFileManager(fileManager)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(4)
        .setMaxLogFileSize(16 * MEBIBYTE)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setMaxOpenFiles(MAX_OPEN_FILE_COUNT)
        .setMaxFileOpeningThreads(2)
        .useFixedLengthPrefixExtractor(FILTER_PREFIX_BYTES)
        .setTableFormatConfig(createTableConfig());
    configureWrites(memtableBytes);
    configureCompaction(memtableBytes);
  }

  Options getOptions() {
    return options;
  }

  CompactionPacer getCompactionPacer() {
    return compactionPacer;
  }

  /** The largest compaction rewrites level 0 and the base level before it frees either. */
  synchronized long getCompactionHeadroomBytes() {
    return fileManager.isOwningHandle()
        ? Math.min(fileManager.getTotalSize(), maxCompactionBytes)
        : 0;
  }

  @Override
  public synchronized void close() {
    options.close();
    deletionCollector.close();
    appendOperator.close();
    compactionPacer.close();
    fileManager.close();
    bloomFilter.close();

    blockCache.close();
  }

  /**
   * The memtable remembers its last insertion point for each key space and table, which are the
   * first three key bytes. Log rows then append without a search. The Java API has no setter.
   */
  private static Options createOptionsWithInsertHints() {
    Properties properties = new Properties();
    properties.setProperty("memtable_insert_with_hint_prefix_extractor", "capped:3");
    try (DBOptions databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      // Concurrent insertion ignores the hints.
      return new Options(databaseOptions, familyOptions).setAllowConcurrentMemtableWrite(false);
    }
  }

  /**
   * Frees the inputs of a compaction in small steps. A file system that discards freed blocks would
   * otherwise stall every sync of the log. See journal/cold-steps.md.
   */
  private static SstFileManager createFileManager() {
    try {
      return new SstFileManager(
          Env.getDefault(),
          /* logger= */ null,
          DELETED_BYTES_PER_SECOND,
          MAX_UNDELETED_STORE_RATIO,
          DELETION_CHUNK_BYTES);
    } catch (RocksDBException exception) {
      throw new IllegalStateException("cannot create RocksDB's file manager", exception);
    }
  }

  private BlockBasedTableConfig createTableConfig() {
    return new BlockBasedTableConfig()
        .setBlockCache(blockCache)
        .setBlockSize(BLOCK_BYTES)
        .setFilterPolicy(bloomFilter)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private void configureWrites(long memtableBytes) {
    options
        .setWriteBufferSize(memtableBytes)
        .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.02)
        // Each read after a range deletion re-fragments all range tombstones of the memtable.
        .setMemtableMaxRangeDeletions(1000)
        // A writer that waits for another loop's batch must not spin.
        .setEnableWriteThreadAdaptiveYield(false)
        .setAllowFAllocate(false)
        .setBytesPerSync(MEBIBYTE);
  }

  /** Histories are written once, so these favor few rewrites. See journal/compaction.md. */
  private void configureCompaction(long memtableBytes) {
    options
        .setRateLimiter(compactionPacer.getRateLimiter())
        .setWritableFileMaxBufferSize(FILE_BUFFER_BYTES)
        .setCompactionReadaheadSize(COMPACTION_READ_BYTES)
        .setNumLevels(LEVEL_COUNT)
        .setCompressionPerLevel(listCompressionTypes())
        .setLevelCompactionDynamicLevelBytes(true)
        // Replicas get the same writes, so with equal triggers they would compact together.
        .setLevel0FileNumCompactionTrigger(
            ThreadLocalRandom.current().nextInt(MIN_LEVEL_0_FILE_COUNT, MAX_LEVEL_0_FILE_COUNT + 1))
        // A write stall blocks an event loop, so it is the last resort.
        .setLevel0SlowdownWritesTrigger(SLOWDOWN_LEVEL_0_FILE_COUNT)
        .setSoftPendingCompactionBytesLimit(SLOWDOWN_PENDING_BYTES)
        .setLevel0StopWritesTrigger(96)
        .setMaxBytesForLevelBase(getBaseLevelBytes(memtableBytes))
        .setMaxBytesForLevelMultiplier(LEVEL_SIZE_MULTIPLIER)
        .setMaxBackgroundJobs(getBackgroundJobCount())
        .setTablePropertiesCollectorFactory(List.of(deletionCollector));
  }

  private static long getBaseLevelBytes(long memtableBytes) {
    return Math.max(64 * MEBIBYTE, BASE_LEVEL_MEMTABLE_COUNT * memtableBytes);
  }

  /** One job flushes. The others compact, on up to half of the processors. */
  private static int getBackgroundJobCount() {
    return 1 + Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_COMPACTION_COUNT);
  }

  /**
   * RocksDB counts the levels that are in use. Zstandard, which doubles the cost of a compaction,
   * therefore applies only once a store is large enough to use them all.
   */
  private static List<CompressionType> listCompressionTypes() {
    List<CompressionType> types =
        new ArrayList<>(Collections.nCopies(LEVEL_COUNT - 1, CompressionType.LZ4_COMPRESSION));
    types.add(CompressionType.ZSTD_COMPRESSION);
    return types;
  }
}
