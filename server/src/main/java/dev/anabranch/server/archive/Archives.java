package dev.anabranch.server.archive;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.objectstore.ObjectStores;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the partitions and the API of a node share of the namespaces' archives. Thread-safe. */
public final class Archives {
  private final ObjectStores stores;
  private final Duration interval;
  private final MemoryBudget uploadBudget;
  private final Counter runCounter;
  private final Counter failureCounter;
  private final Counter damageCounter;
  private final Set<AtomicLong> progressTimes = ConcurrentHashMap.newKeySet();
  private final NodeClock clock;

  /** {@code uploadBytes} bounds the batches that the node holds in memory. */
  public Archives(
      ObjectStores stores,
      NodeClock clock,
      MeterRegistry registry,
      Duration interval,
      long uploadBytes) {
    this.stores = stores;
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
    String url = namespace.getSettings().getArchiveUrl();
    return new PartitionArchive(stores, url, namespace.getId(), partitionIndex, damageCounter);
  }

  /**
   * Fails with {@code FAILED_PRECONDITION} unless this node can write and list the store, and the
   * store refuses to overwrite an object. Without that, two leaders could lose each other's
   * batches.
   */
  public CompletableFuture<Void> checkStore(ObjectStoreUrl url, String namespaceId) {
    return stores
        .callStore(
            url,
            store -> {
              String key = BatchLog.getMarkerKey(namespaceId);
              ByteString content = ByteString.copyFromUtf8(Manifest.FORMAT_VERSION + "\n");
              boolean isOverwritten;
              try {
                store.createObject(key, content);
                isOverwritten = store.createObject(key, content);
                store.listNames(namespaceId);
              } catch (ApiException failure) {
                throw Errors.createFailedPrecondition("%s", failure.getMessage());
              }
              if (isOverwritten) {
                throw Errors.createFailedPrecondition(
                    "The store of %s ignores If-None-Match, which the archive needs.", url);
              }
              return true;
            })
        .thenRun(() -> {});
  }

  public Duration getInterval() {
    return interval;
  }

  public MemoryBudget getUploadBudget() {
    return uploadBudget;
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
