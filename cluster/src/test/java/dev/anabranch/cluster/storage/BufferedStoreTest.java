package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
    store = new BufferedStore(target);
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
  void flushIncludesBufferedBatches() {
    store.write(writer -> writer.put(KEY, VALUE));
    store.flush();
    assertThat(target.get(KEY)).isEqualTo(VALUE);
  }

  @Test
  void keepsBatchesThatTargetRefuses() {
    store.write(writer -> writer.put(KEY, VALUE));
    target.close();

    // A store that had dropped the batch would have nothing to write the second time.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatIllegalStateException().isThrownBy(store::close).withMessageContaining("closed");
    }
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
}
