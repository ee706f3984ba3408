package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RocksStoreTest {
  private static final long MEMORY_BYTES = 8 << 20;
  private static final byte[] KEY = {1};

  private Path directory;

  @BeforeEach
  void selectDirectory(@TempDir Path parentDirectory) {
    directory = parentDirectory.resolve("store");
  }

  @Test
  void reportsChecksumFailureAndThenOpensEmpty() throws IOException {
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
    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      assertThat(store.get(KEY)).isNull();
    }
    assertThat(directory.resolveSibling("store.corrupt").resolve(tableName)).exists();
  }

  @Test
  void compactionHeadroomGrowsWithTheStoreUpToTheLargestCompaction() throws IOException {
    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      assertThat(store.getCompactionHeadroomBytes()).isLessThan(1 << 20);

      writeMebibytes(store, 0, 4);
      assertThat(store.getCompactionHeadroomBytes()).isBetween(4L << 20, 9L << 20);

      writeMebibytes(store, 4, 100);
      assertThat(store.getCompactionHeadroomBytes()).isBetween(80L << 20, 90L << 20);
    }
  }

  @Test
  void diskIsFullIfTheHeadroomTakesItsFreeSpace() {
    Path parentDirectory = directory.resolveSibling("");

    assertThat(new FileDisk(parentDirectory, parentDirectory.toFile()::getTotalSpace).isFull())
        .isTrue();
  }

  private static void writeMebibytes(RocksStore store, int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      byte[] key = {(byte) index};
      byte[] value = new byte[1 << 20];
      new Random(index).nextBytes(value);
      store.write(writer -> writer.put(key, value));
    }
    store.flush();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST"})
  void opensEmptyIfFileIsMissing(String namePart) throws IOException {
    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      store.write(writer -> writer.put(KEY, KEY));
    }
    Disk disk = new FileDisk(directory);
    disk.deleteFile(
        disk.listFiles("").stream()
            .filter(name -> name.contains(namePart))
            .findAny()
            .orElseThrow());
    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      assertThat(store.get(KEY)).isNull();
    }
    assertThat(directory.resolveSibling("store.corrupt")).isDirectory();
  }

  @Test
  void scansFindEveryRowWithinAndAcrossFilterPrefixes() throws IOException {
    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      for (int prefix : new int[] {1, 3, 5, 3}) {
        store.flush();
        int suffix = countRows(store, createLongKey(prefix, 0), createLongKey(prefix, 9));
        store.write(writer -> writer.put(createLongKey(prefix, suffix), KEY));
      }

      assertThat(countRows(store, createLongKey(3, 0), createLongKey(3, 9))).isEqualTo(2);
      assertThat(countRows(store, createLongKey(2, 0), createLongKey(2, 9))).isZero();
      assertThat(countRows(store, createLongKey(2, 0), createLongKey(6, 0))).isEqualTo(3);
      assertThat(countRows(store, new byte[0], new byte[] {1})).isEqualTo(4);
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
  void missingDirectoryOutsideTheStoreIsNoCorruption() throws IOException {
    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      store.write(writer -> writer.put(KEY, KEY));
      Path target = directory.resolveSibling("missing").resolve("backup");
      assertThatThrownBy(() -> store.createCheckpoint(target))
          .isInstanceOf(UncheckedIOException.class);
    }

    try (RocksStore store = RocksStore.open(directory, MEMORY_BYTES)) {
      assertThat(store.get(KEY)).isEqualTo(KEY);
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

  private static byte[] createLongKey(int lastPrefixByte, int suffix) {
    byte[] key = new byte[RocksTuning.FILTER_PREFIX_BYTES + 1];
    key[key.length - 2] = (byte) lastPrefixByte;
    key[key.length - 1] = (byte) suffix;
    return key;
  }

  private static int countRows(RocksStore store, byte[] startKey, byte[] endKey) {
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> reversedKeys = new ArrayList<>();
    store.scan(startKey, endKey, (key, _) -> keys.add(key));
    store.scanReverse(startKey, endKey, (key, _) -> reversedKeys.add(key));
    assertThat(reversedKeys.reversed()).containsExactlyElementsOf(keys);
    return keys.size();
  }
}
