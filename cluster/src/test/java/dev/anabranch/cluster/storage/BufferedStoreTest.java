package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.ScheduledTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code KeyValueStoreContractTest} compares the results of reads with a model. */
class BufferedStoreTest {
  private static final byte[] KEY = {1};
  private static final byte[] VALUE = {2};

  @TempDir private Path directory;
  private RocksStore target;
  private BufferedStore store;

  @BeforeEach
  void openStore() throws IOException {
    target = RocksStore.open(directory, 8 << 20);
    store = new BufferedStore(target, 256);
  }

  @AfterEach
  void closeTarget() {
    target.close();
  }

  @Test
  void passesBatchesOnWhenBufferIsFull() {
    store.write(writer -> writer.put(KEY, VALUE));
    assertThat(target.get(KEY)).isNull();

    store.write(writer -> writer.put(new byte[] {3}, new byte[1 << 20]));
    assertThat(target.get(KEY)).isEqualTo(VALUE);
  }

  @Test
  void priorityWriterDoesNotWaitForStalledDrain() {
    store.setDrainExecutor(_ -> {});
    store.write(writer -> writer.put(new byte[] {3}, new byte[32 << 10]));

    store.setPriorityWriter(() -> true);
    store.write(writer -> writer.put(KEY, VALUE));
    assertThat(store.get(KEY)).isEqualTo(VALUE);
    assertThat(target.get(KEY)).isNull();

    store.setPriorityWriter(() -> false);
    store.write(writer -> writer.put(KEY, VALUE));
    assertThat(target.get(KEY)).isEqualTo(VALUE);
  }

  @Test
  void idleStorePassesADeletionOn() {
    store.write(writer -> writer.put(KEY, VALUE));
    store.flush();
    Queue<Runnable> ticks = new ArrayDeque<>();
    store.drainPeriodically(
        new EventLoop() {
          @Override
          public void execute(Runnable task) {
            task.run();
          }

          @Override
          public ScheduledTask schedule(Duration delay, Runnable task) {
            ticks.add(task);
            return () -> ticks.remove(task);
          }

          @Override
          public boolean isCurrent() {
            return true;
          }
        });
    ticks.remove().run();

    store.write(writer -> writer.deleteRange(KEY, new byte[] {2}));
    assertThat(target.get(KEY)).isEqualTo(VALUE);
    ticks.remove().run();

    assertThat(target.get(KEY)).isNull();
  }

  @Test
  void flushIncludesBufferedBatches() {
    store.write(writer -> writer.put(KEY, VALUE));
    store.flush();
    assertThat(target.get(KEY)).isEqualTo(VALUE);
  }

  @Test
  void keepsBatchesUntilTargetAcceptsThem() {
    var failingTarget = new FailingStore(target);
    store = new BufferedStore(failingTarget, 256);
    store.write(writer -> writer.put(KEY, VALUE));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(store::flush).isInstanceOf(StorageCorruptionException.class);
      assertThat(store.get(KEY)).isEqualTo(VALUE);
    }

    failingTarget.isFailing = false;
    store.flush();
    assertThat(target.get(KEY)).isEqualTo(VALUE);
  }

  @Test
  void keepsTheOrderOfBatchesAcrossFailedDrains() {
    var failingTarget = new FailingStore(target);
    store = new BufferedStore(failingTarget, 256);
    for (byte sequence = 2; sequence <= 4; sequence++) {
      byte[] value = {sequence};
      store.write(writer -> writer.put(KEY, value));
      store.write(writer -> writer.put(value, value));
      assertThatThrownBy(store::flush).isInstanceOf(StorageCorruptionException.class);
      assertThat(store.get(KEY)).isEqualTo(value);
    }

    failingTarget.isFailing = false;
    store.flush();

    assertThat(target.get(KEY)).containsExactly(4);
    for (byte sequence = 2; sequence <= 4; sequence++) {
      assertThat(target.get(new byte[] {sequence})).containsExactly(sequence);
    }
  }

  @Test
  void closesTargetThatRefusesWrites() {
    store = new BufferedStore(new FailingStore(target), 256);
    store.write(writer -> writer.put(KEY, VALUE));
    store.close();
    assertThatIllegalStateException().isThrownBy(target::flush).withMessageContaining("closed");
  }

  @Test
  void snapshotHasEveryEarlierBatchWhileOtherThreadsWriteAndRead() throws Exception {
    List<Future<?>> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      for (byte threadIndex = 0; threadIndex < 4; threadIndex++) {
        byte[] key = {threadIndex};
        results.add(executor.submit(() -> writeAndReadBack(key)));
      }
    }
    for (Future<?> result : results) {
      result.get();
    }
  }

  private void writeAndReadBack(byte[] key) {
    for (int sequence = 0; sequence < 5_000; sequence++) {
      byte[] value = Ints.toByteArray(sequence);
      store.write(writer -> writer.put(key, value));
      try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
        assertThat(snapshot.get(key)).isEqualTo(value);
      }
    }
  }

  /** Refuses writes, as RocksDB does after a compaction has met a corrupt block. */
  private static final class FailingStore implements KeyValueStore {
    private final KeyValueStore delegate;
    private boolean isFailing = true;

    FailingStore(KeyValueStore delegate) {
      this.delegate = delegate;
    }

    @Override
    public void write(Consumer<KeyValueWriter> batch) {
      if (isFailing) {
        throw new StorageCorruptionException("block checksum mismatch");
      }
      delegate.write(batch);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return delegate.get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      delegate.scan(startKey, endKey, visitor);
    }

    @Override
    public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      delegate.scanReverse(startKey, endKey, visitor);
    }

    @Override
    public void flush() {
      delegate.flush();
    }

    @Override
    public Snapshot openSnapshot() {
      return delegate.openSnapshot();
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
