package dev.anabranch.server.archive;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.objectstore.ObjectStore;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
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
  private static final int MAX_UPDATE_ATTEMPT_COUNT = 5;
  private static final Pattern NUMBERED_NAME = Pattern.compile("(\\d{1,18})(\\.binpb)?");

  private final ObjectStore store;
  private final String directory;
  private final String markerKey;
  private final Counter damageCounter;

  /** The manifest of the batch {@code number}, whose items start at {@code itemsOffset}. */
  public record Batch(long number, Manifest manifest, int itemsOffset) {}

  BatchLog(ObjectStore store, String namespaceId, int partitionIndex, Counter damageCounter) {
    this.store = store;
    this.directory = namespaceId + "/batches/" + partitionIndex;
    this.markerKey = getMarkerKey(namespaceId);
    this.damageCounter = damageCounter;
  }

  /**
   * The marker distinguishes an archive without batches from another store, or an empty mount
   * point.
   */
  static String getMarkerKey(String namespaceId) {
    return namespaceId + "/anabranch-archive";
  }

  /** Returns the number after that of the last batch. */
  public long countBatches() {
    long directoryNumber = findLastNumber(directory);
    if (directoryNumber < 0) {
      if (store.readObject(markerKey) == null) {
        throw reportMissingObject(markerKey);
      }
      return 0;
    }
    long firstNumber = directoryNumber * BATCHES_PER_DIRECTORY;
    return Math.max(firstNumber, findLastNumber(getDirectory(firstNumber)) + 1);
  }

  public boolean hasBatch(long number) {
    return store.readRange(getKey(number), 0, 1) != null;
  }

  /** Returns null unless this call is known to have created the batch {@code number}. */
  public @Nullable Manifest appendBatch(long number, BatchBuilder batch) {
    Manifest manifest = batch.buildManifest();
    ByteString content = BatchFormat.encodeManifest(manifest, 0).concat(batch.joinItems());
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

  public ArchivedRun readRun(Batch batch, Manifest.Run run) {
    try {
      long offset = (long) batch.itemsOffset() + run.offset();
      return BatchFormat.decodeItem(readRange(batch.number(), offset, run.length()), run);
    } catch (IOException failure) {
      throw reportDamage(getKey(batch.number()), failure);
    }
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
    UnaryOperator<ByteString> removal =
        batch -> {
          try {
            return BatchFormat.removeRuns(batch, runIds);
          } catch (IOException failure) {
            throw reportDamage(key, failure);
          }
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
  public ApiException reportMissingBatch(long number) {
    return reportMissingObject(getKey(number));
  }

  public static boolean isDamage(Throwable failure) {
    return ApiException.fromFailure(failure).getCode() == Code.DATA_LOSS;
  }

  private ApiException reportMissingObject(String key) {
    return reportDamage(key, new IOException("it is missing; all nodes must reach the same store"));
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
