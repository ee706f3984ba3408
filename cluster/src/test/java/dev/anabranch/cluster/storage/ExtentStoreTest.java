package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code KeyValueStoreContractTest} compares the results of reads with a model. */
class ExtentStoreTest {
  private static final ExtentLayout LAYOUT =
      new ExtentLayout(key -> key.length >= 2 ? 2 : 0, 100, 1000);

  @TempDir private Path directory;
  private RocksStore base;

  @BeforeEach
  void openBase() throws IOException {
    base = RocksStore.open(directory, 8 << 20);
  }

  @AfterEach
  void closeBase() {
    base.close();
  }

  @Test
  void storesRowsOfSeparateBatchesUnderOneKey() {
    ExtentStore store = ExtentStore.open(base, LAYOUT);
    writeRows(store, 1, 0, 20);

    assertThat(readValues(base)).hasSize(1);
    assertThat(readValues(store)).hasSize(20);
  }

  @Test
  void boundsTheExtentOfALongSeriesAndFreesItWithItsLastRow() {
    ExtentStore store = ExtentStore.open(base, LAYOUT);
    writeRows(store, 1, 0, 5_000);
    assertThat(base.get(new byte[] {0, 1})).hasSizeLessThan(10 * LAYOUT.maxExtentBytes());
    assertThat(readValues(store)).map(Ints::fromByteArray).isSorted().hasSize(5_000);

    for (int index = 0; index < 5_000; index++) {
      byte[] key = createKey(1, index);
      store.write(writer -> writer.delete(key));
    }

    assertThat(readValues(base)).isEmpty();
  }

  @Test
  void replacementFreesThePlainRow() {
    var layout = new ExtentLayout(LAYOUT.prefixLength(), 100, 1000, value -> value.length == 1);
    ExtentStore store = ExtentStore.open(base, layout);
    store.write(writer -> writer.put(createKey(1, 0), new byte[5_000]));

    store.write(writer -> writer.put(createKey(1, 0), new byte[] {7}));

    assertThat(store.get(createKey(1, 0))).containsExactly(7);
    assertThat(readValues(base)).allMatch(value -> value.length < 100);
  }

  @Test
  void opensRowsThatWereWrittenWithoutExtents() {
    for (int extentIndex = 0; extentIndex < 5_000; extentIndex++) {
      writeRows(base, extentIndex, 0, 2);
    }

    ExtentStore store = ExtentStore.open(base, LAYOUT);
    writeRows(store, 4_999, 2, 3);

    for (int extentIndex = 0; extentIndex < 5_000; extentIndex++) {
      assertThat(store.get(createKey(extentIndex, 1))).isEqualTo(Ints.toByteArray(1));
    }
    assertThat(readValues(store)).hasSize(10_001);
  }

  @Test
  void refusesAnExtentThatEndsInsideARecord() {
    ExtentStore store = ExtentStore.open(base, LAYOUT);
    writeRows(store, 1, 0, 3);
    byte[] records = base.get(new byte[] {0, 1});
    base.write(writer -> writer.put(new byte[] {0, 1}, Arrays.copyOf(records, records.length - 1)));

    assertThatThrownBy(() -> store.get(createKey(1, 0)))
        .isInstanceOf(StorageCorruptionException.class);
  }

  @Test
  void freesTheSpaceOfDeletedRowsWithoutFurtherWrites() throws Exception {
    ExtentStore store = ExtentStore.open(base, LAYOUT);
    byte[] value = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(value);
    IntStream.range(0, 40)
        .forEach(index -> store.write(writer -> writer.put(createKey(index, 0), value)));
    store.flush();
    assertThat(getTableBytes()).isGreaterThan(40L << 20);

    IntStream.range(1, 40)
        .forEach(
            index ->
                store.write(
                    writer -> {
                      writer.delete(createKey(index, 0));
                      writer.put(createKey(index, 1), new byte[1]);
                      writer.put(new byte[] {(byte) index}, new byte[1]);
                    }));

    waitUntilOneValueRemains();
    assertThat(store.get(createKey(0, 0))).isEqualTo(value);
  }

  @Test
  void freesTheSpaceOfLargeRowsThatAreDeletedAsFastAsOthersAreWritten() throws Exception {
    base.close();
    base = RocksStore.open(directory, 512 << 20);
    ExtentStore store = ExtentStore.open(base, LAYOUT);
    byte[] value = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(value);
    store.write(writer -> writer.put(createKey(0, 0), value));

    for (int index = 1; index <= 20; index++) {
      byte[] key = createKey(index, 0);
      store.write(writer -> writer.put(key, value));
      if (index % 5 == 0) {
        store.flush();
      }
    }
    for (int index = 1; index <= 20; index++) {
      byte[] key = createKey(index, 0);
      store.write(writer -> writer.delete(key));
      store.write(writer -> writer.put(createKey(0, 0), value));
    }

    waitUntilOneValueRemains();
    assertThat(store.get(createKey(0, 0))).isEqualTo(value);
  }

  private void waitUntilOneValueRemains() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (getTableBytes() > 2 << 20 && System.nanoTime() < deadlineNanos) {
      Thread.sleep(100);
    }
    assertThat(getTableBytes()).isLessThan(2 << 20);
  }

  private long getTableBytes() {
    return Arrays.stream(directory.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .mapToLong(File::length)
        .sum();
  }

  private static void writeRows(
      KeyValueStore store, int extentIndex, int firstIndex, int endIndex) {
    IntStream.range(firstIndex, endIndex)
        .forEach(
            index ->
                store.write(
                    writer -> writer.put(createKey(extentIndex, index), Ints.toByteArray(index))));
  }

  private static byte[] createKey(int extentIndex, int rowIndex) {
    return ByteBuffer.allocate(6).putShort((short) extentIndex).putInt(rowIndex).array();
  }

  private static List<byte[]> readValues(KeyValueReader reader) {
    List<byte[]> values = new ArrayList<>();
    reader.scan(new byte[] {0}, new byte[] {-1}, (_, value) -> values.add(value));
    return values;
  }
}
