package dev.anabranch.server.archive;

import static java.util.Objects.requireNonNullElse;

import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.ObjectStores;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the partitions and the API of a node share of the namespaces' archives. Thread-safe. */
public final class Archives {
  private static final int STORES_PER_UPLOAD_BUDGET = 4;

  private final ObjectStores stores;
  private final Duration interval;
  private final SpoolDirectory spoolDirectory;
  private final long uploadBytes;
  private final MemoryBudget uploadBudget;
  private final Map<String, MemoryBudget> uploadBudgetsByUrl = new ConcurrentHashMap<>();
  private final Counter runCounter;
  private final Counter failureCounter;
  private final Counter damageCounter;
  private final Set<AtomicLong> progressTimes = ConcurrentHashMap.newKeySet();
  private final NodeClock clock;

  /** {@code uploadBytes} bounds the batches that the node holds in memory. */
  public Archives(
      ObjectStores stores,
      SpoolDirectory spoolDirectory,
      NodeClock clock,
      MeterRegistry registry,
      Duration interval,
      long uploadBytes) {
    this.stores = stores;
    this.spoolDirectory = spoolDirectory;
    this.uploadBytes = uploadBytes;
    this.clock = clock;
    this.interval = interval;
    this.uploadBudget = new MemoryBudget(uploadBytes);
    runCounter = registry.counter("anabranch.archive.runs");
    failureCounter = registry.counter("anabranch.archive.failures");
    damageCounter = registry.counter("anabranch.archive.damaged.reads");
    registry.gauge("anabranch.archive.lag.seconds", this, Archives::computeLagSeconds);
  }

  public static boolean hasArchive(@Nullable NamespaceRecord namespace) {
    return namespace != null
        && !namespace.getDeleted()
        && !namespace.getSettings().getArchiveUrl().isEmpty();
  }

  /** The namespace must have an archive. */
  public PartitionArchive getArchive(NamespaceRecord namespace, int partitionIndex) {
    return new PartitionArchive(
        stores, ArchiveAddress.fromNamespace(namespace), partitionIndex, damageCounter);
  }

  /**
   * Completes with the ID of the archive of {@code namespace} at {@code url}, which is {@code
   * newId} if this call has created it. Fails with {@code FAILED_PRECONDITION} unless this node can
   * write, read and list the store, and the store refuses to overwrite an object. Without that, two
   * leaders could lose each other's batches.
   */
  public CompletableFuture<String> openArchive(
      NamespaceRecord namespace, ObjectStoreUrl url, String newId) {
    return stores.callStore(
        url,
        store -> {
          var marker = new ArchiveMarker(store, namespace.getId());
          try {
            if (url.toString().equals(namespace.getSettings().getArchiveUrl())) {
              // A new archive would hide the loss of the current one, or a missing mount.
              marker.requireId(namespace.getSettings().getArchiveId());
              return namespace.getSettings().getArchiveId();
            }
            return createArchive(marker, newId);
          } catch (ApiException failure) {
            throw Errors.createFailedPrecondition("%s", failure.getMessage());
          } catch (IOException failure) {
            throw Errors.createFailedPrecondition(
                "Cannot use the archive's object %s: %s. To begin a new archive, set --archive '' and then an empty location.",
                store.formatUrl(marker.getKey()), failure.getMessage());
          }
        });
  }

  private static String createArchive(ArchiveMarker marker, String newId) throws IOException {
    ObjectStore store = marker.store();
    // Without the permission to list a key, S3 answers 403 instead of 404 if it is missing.
    store.readRange(marker.getKey() + ".absent", 0, 1);
    // A name with a leading dot is a temporary file, such as that of an interrupted marker.
    boolean hasObjects =
        store.listNames(marker.namespaceId()).stream().anyMatch(name -> !name.startsWith("."));
    String storedId = marker.readId();
    if (storedId == null && hasObjects) {
      // Every release writes the marker first. A new archive would reuse the copy's batch numbers.
      throw Errors.createFailedPrecondition(
          "The archive's object %s is missing, but its directory is not empty. Copy the remaining objects, or set an empty location.",
          store.formatUrl(marker.getKey()));
    }
    String archiveId = requireNonNullElse(storedId, newId);
    marker.createMarker(archiveId);
    if (marker.createMarker(archiveId)) {
      throw Errors.createFailedPrecondition(
          "The store of %s ignores If-None-Match, which the archive needs.",
          store.formatUrl(marker.getKey()));
    }
    return requireNonNullElse(marker.readId(), archiveId);
  }

  public SpoolDirectory getSpoolDirectory() {
    return spoolDirectory;
  }

  public Duration getInterval() {
    return interval;
  }

  public MemoryBudget getUploadBudget() {
    return uploadBudget;
  }

  /** Returns the share of {@link #getUploadBudget} that a store can hold while it is stalled. */
  public MemoryBudget getStoreBudget(String url) {
    return uploadBudgetsByUrl.computeIfAbsent(
        url, _ -> new MemoryBudget(uploadBytes / STORES_PER_UPLOAD_BUDGET));
  }

  public void countRuns(int runCount) {
    runCounter.increment(runCount);
  }

  public void countFailure() {
    failureCounter.increment();
  }

  /** Includes the wall-clock time {@code progressMillis} in the lag, until it is removed. */
  public void addProgressTime(AtomicLong progressMillis) {
    progressTimes.add(progressMillis);
  }

  public void removeProgressTime(AtomicLong progressMillis) {
    progressTimes.remove(progressMillis);
  }

  private double computeLagSeconds() {
    long nowMillis = clock.getWallClockMillis();
    long minMillis = progressTimes.stream().mapToLong(AtomicLong::get).reduce(nowMillis, Math::min);
    return (nowMillis - minMillis) / 1000.0;
  }
}
