package dev.anabranch.server.archive;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.objectstore.ByteSources;
import dev.anabranch.server.objectstore.ObjectStore;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The batches of one partition of one namespace. Blocking and thread-safe.
 *
 * <p>Batches are numbered from 0 without a gap. A writer creates batch N only if it does not exist,
 * after it has seen batch N - 1. So all leaders of all sites append to one log, and a reader that
 * remembers a number misses nothing. A damaged object causes {@code DATA_LOSS}.
 */
public final class BatchLog {
  private static final Logger LOG = LoggerFactory.getLogger(BatchLog.class);
  private static final int BATCHES_PER_DIRECTORY = 1000;
  private static final int FIRST_READ_BYTES = 64 << 10;
  private static final int VERIFICATION_BYTES = 1 << 20;
  private static final int MAX_UPDATE_ATTEMPT_COUNT = 5;
  private static final Pattern NUMBERED_NAME = Pattern.compile("(\\d{1,18})(\\.binpb)?");

  private final ObjectStore store;
  private final String directory;
  private final ArchiveMarker marker;
  private final String archiveId;
  private final Counter damageCounter;

  /** The manifest of the batch {@code number}, whose items start at {@code itemsOffset}. */
  public record Batch(long number, Manifest manifest, int itemsOffset) {}

  BatchLog(ObjectStore store, ArchiveAddress address, int partitionIndex, Counter damageCounter) {
    this.store = store;
    this.directory = address.namespaceId() + "/batches/" + partitionIndex;
    this.marker = new ArchiveMarker(store, address.namespaceId());
    this.archiveId = address.archiveId();
    this.damageCounter = damageCounter;
  }

  /** Throws unless the store has the expected archive. */
  public void requireMarker() {
    try {
      marker.requireId(archiveId);
    } catch (IOException failure) {
      throw reportDamage(marker.getKey(), failure);
    }
  }

  /**
   * Returns the number after that of the last batch. {@code knownCount} batches are known to have
   * existed. A listing can only raise the result, because it can be incomplete.
   */
  public long countBatches(long knownCount) {
    requireMarker();
    long batchCount = knownCount;
    long directoryNumber = findLastNumber(directory);
    if (directoryNumber >= 0) {
      long firstNumber = directoryNumber * BATCHES_PER_DIRECTORY;
      long listedCount = Math.max(firstNumber, findLastNumber(getDirectory(firstNumber)) + 1);
      batchCount = Math.max(batchCount, listedCount);
    }
    while (hasBatch(batchCount)) {
      batchCount++;
    }
    return batchCount;
  }

  /**
   * Throws unless the batch {@code number} can be appended to the expected archive without a gap,
   * which a reader of the feed would never pass.
   */
  public void requirePredecessor(long number) {
    requireMarker();
    if (number > 0 && !hasBatch(number - 1)) {
      throw reportMissingBatch(number - 1);
    }
  }

  public boolean hasBatch(long number) {
    return store.readRange(getKey(number), 0, 1) != null;
  }

  /** Returns null unless this call is known to have created the batch {@code number}. */
  public @Nullable Manifest appendBatch(long number, BatchBuilder batch) {
    Manifest manifest;
    try {
      manifest = batch.buildManifest();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read the content of " + getKey(number), failure);
    }
    ByteSource content =
        ByteSource.concat(
            ByteSources.wrapBytes(BatchFormat.encodeManifest(manifest, 0)), batch.joinItems());
    requirePredecessor(number);
    return store.createObject(getKey(number), content) ? manifest : null;
  }

  /** {@code number} must be below {@link #countBatches}. */
  public Batch readBatch(long number) {
    try {
      ByteString start = readRange(number, 0, FIRST_READ_BYTES);
      int end = BatchFormat.readManifestEnd(start);
      // A removal can replace the object between two reads, so the second one starts again.
      ByteString manifest = end <= start.size() ? start : readRange(number, 0, end);
      return new Batch(number, BatchFormat.decodeManifest(manifest), end);
    } catch (IOException failure) {
      throw reportDamage(getKey(number), failure);
    }
  }

  /** Reads and verifies all of {@code run}, without holding it in memory. */
  public ArchivedRun scanRun(Batch batch, Manifest.Run run) {
    try (InputStream input = openRun(batch, run).openStream()) {
      return new ItemScanner(input, run).scanItem();
    } catch (IOException failure) {
      throw reportDamage(getKey(batch.number()), failure);
    }
  }

  /** Returns the stored bytes of {@code run}, which are read on demand and are not verified. */
  public ByteSource openRun(Batch batch, Manifest.Run run) {
    return openItems(batch, run.offset(), run.length());
  }

  /** Returns the serialized events of {@code segment}, or the serialized description. */
  public List<ByteString> readSegment(Batch batch, Manifest.Run run, ArchivedRun.Segment segment) {
    try {
      long offset = batch.itemsOffset() + run.offset() + segment.offset();
      ByteString bytes = readRange(batch.number(), offset, segment.length());
      BatchFormat.requireChecksum(bytes, segment.checksum(), "run " + run.runId());
      return BatchFormat.readFields(bytes);
    } catch (IOException failure) {
      throw reportDamage(getKey(batch.number()), failure);
    }
  }

  /**
   * Throws unless {@code firstRun} is intact. Returns it, and the intact ones of the following runs
   * that the same read has covered.
   */
  public List<Manifest.Run> verifyRuns(Batch batch, Manifest.Run firstRun) {
    if (firstRun.length() <= VERIFICATION_BYTES) {
      ByteString bytes =
          readRange(batch.number(), batch.itemsOffset() + firstRun.offset(), VERIFICATION_BYTES);
      List<Manifest.Run> intactRuns =
          batch.manifest().runs().stream()
              .filter(run -> hasIntactRun(bytes, run.offset() - firstRun.offset(), run))
              .toList();
      if (intactRuns.contains(firstRun)) {
        return intactRuns;
      }
    }
    var _ = scanRun(batch, firstRun);
    return List.of(firstRun);
  }

  private static boolean hasIntactRun(ByteString bytes, long offset, Manifest.Run run) {
    return offset >= 0
        && offset + run.length() <= bytes.size()
        && BatchFormat.computeChecksum(bytes.substring((int) offset, (int) (offset + run.length())))
            == run.checksum();
  }

  private ByteSource openItems(Batch batch, long startOffset, long size) {
    return ByteSources.createSource(
        size,
        (offset, length) -> {
          ByteString bytes =
              readRange(batch.number(), batch.itemsOffset() + startOffset + offset, length);
          if (bytes.size() < length) {
            throw reportDamage(getKey(batch.number()), new IOException("it ends within a run"));
          }
          return bytes;
        });
  }

  /**
   * Appends the batch {@code number}, which announces the removal of {@code runIds}. Returns false
   * if it exists. Otherwise no upload that is in progress can add a batch any more.
   */
  public boolean announceRemoval(long number, Collection<String> runIds) {
    BatchBuilder batch = new BatchBuilder();
    batch.addRemovals(runIds);
    return appendBatch(number, batch) != null;
  }

  /** Erases the runs {@code runIds} from the batch {@code number}. */
  public void removeRuns(long number, Set<String> runIds) {
    String key = getKey(number);
    Supplier<ByteSource> removal =
        () -> {
          Batch batch = readBatch(number);
          return BatchFormat.removeRuns(
              batch,
              runIds,
              range ->
                  openItems(
                      batch, range.lowerEndpoint(), range.upperEndpoint() - range.lowerEndpoint()));
        };
    for (int attempt = 0; attempt < MAX_UPDATE_ATTEMPT_COUNT; attempt++) {
      if (store.updateObject(key, removal)) {
        return;
      }
    }
    throw new ApiException(
        Code.UNAVAILABLE, "Other removals keep changing %s.".formatted(store.formatUrl(key)));
  }

  /** Returns the error for a log that lacks the batch {@code number}, which has existed. */
  private ApiException reportMissingBatch(long number) {
    return reportDamage(
        getKey(number), new IOException("it is missing; all nodes must reach the same store"));
  }

  public static boolean isDamage(Throwable failure) {
    return ApiException.fromFailure(failure).getCode() == Code.DATA_LOSS;
  }

  /** Returns the error for the batch {@code number}, which has had the run {@code runId}. */
  public ApiException reportMissingRun(long number, String runId) {
    return reportDamage(getKey(number), new IOException("it no longer has the run " + runId));
  }

  private ApiException reportDamage(String key, IOException cause) {
    return new ApiException(Code.DATA_LOSS, logDamage(key, cause));
  }

  /** Returns the logged message. */
  String logDamage(String key, IOException cause) {
    String message =
        "The archive's object %s is damaged: %s."
            .formatted(store.formatUrl(key), cause.getMessage());
    damageCounter.increment();
    LOG.warn("{}", message);
    return message;
  }

  private ByteString readRange(long number, long offset, int length) {
    ByteString bytes = store.readRange(getKey(number), offset, length);
    if (bytes == null) {
      throw reportMissingBatch(number);
    }
    return bytes;
  }

  private long findLastNumber(String parent) {
    return store.listNames(parent).stream()
        .map(NUMBERED_NAME::matcher)
        .filter(Matcher::matches)
        .mapToLong(name -> Long.parseLong(name.group(1)))
        .max()
        .orElse(-1);
  }

  private String getDirectory(long number) {
    return String.format(Locale.ROOT, "%s/%06d", directory, number / BATCHES_PER_DIRECTORY);
  }

  private String getKey(long number) {
    return String.format(Locale.ROOT, "%s/%09d.binpb", getDirectory(number), number);
  }
}
