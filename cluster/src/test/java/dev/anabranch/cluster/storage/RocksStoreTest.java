package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RocksStoreTest {
  private static final long MEMORY_BYTES = 8 << 20;
  private static final byte[] KEY = {1};

  @TempDir private Path directory;

  @Test
  void reportsChecksumFailureAsCorruption() throws IOException {
    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      store.write(writer -> writer.put(KEY, new byte[] {1, 2, 3}));
    }
    Disk disk = new FileDisk(directory);
    String tableName =
        disk.listFiles("").stream().filter(name -> name.endsWith(".sst")).findAny().orElseThrow();
    try (DiskFile file = disk.openFile(tableName)) {
      file.write(3, ByteBuffer.wrap(new byte[] {9, 9}));
    }
    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      assertThatThrownBy(() -> store.get(KEY)).isInstanceOf(StorageCorruptionException.class);
      assertThatThrownBy(() -> store.scan(KEY, new byte[] {2}, (_, _) -> true))
          .isInstanceOf(StorageCorruptionException.class);
    }
  }

  @Test
  void checkpointHoldsUnflushedBatchesAndNoLaterOnes() throws IOException {
    try (RocksStore store = RocksStore.open(directory.resolve("store"), MEMORY_BYTES)) {
      store.write(writer -> writer.put(KEY, new byte[] {1}));
      store.createCheckpoint(directory.resolve("backup"));
      store.write(writer -> writer.put(KEY, new byte[] {2}));
    }
    try (RocksStore backup = RocksStore.open(directory.resolve("backup"), MEMORY_BYTES)) {
      assertThat(backup.get(KEY)).containsExactly(1);
    }
  }

  @Test
  void refusesSecondOpenAndUseAfterClose() throws IOException {
    RocksStore store = RocksStore.open(directory, MEMORY_BYTES);
    KeyValueStore.Snapshot snapshot = store.openSnapshot();
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    store.bindTo(registry);
    assertThat(registry.get("anabranch.storage.num.snapshots").gauge().value()).isEqualTo(1);
    assertThatThrownBy(() -> RocksStore.open(directory, MEMORY_BYTES))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("LOCK");
    store.close();
    assertThatIllegalStateException().isThrownBy(() -> store.get(KEY));
    assertThatIllegalStateException().isThrownBy(() -> snapshot.get(KEY));
    snapshot.close();
  }
}
