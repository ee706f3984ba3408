package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueWriter;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WriteBatchTest {
  private record Rows(NavigableMap<String, String> values) implements KeyValueWriter {
    Rows() {
      this(new TreeMap<>());
    }

    @Override
    public void put(byte[] key, byte[] value) {
      values.put(formatBytes(key), formatBytes(value));
    }

    @Override
    public void delete(byte[] key) {
      values.remove(formatBytes(key));
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      values
          .keySet()
          .removeIf(
              key ->
                  key.compareTo(formatBytes(startKey)) >= 0
                      && key.compareTo(formatBytes(endKey)) < 0);
    }

    private static String formatBytes(byte[] bytes) {
      return HexFormat.of().formatHex(bytes);
    }
  }

  @Property(tries = 300)
  void encodedWritesLeaveSameRowsAsDirectOnes(@ForAll long seed) {
    var expected = new Rows();
    var actual = new Rows();
    var batch = new WriteBatch();
    writeRandomly(seed, expected);
    writeRandomly(seed, actual);
    writeRandomly(seed + 1, expected);
    writeRandomly(seed + 1, batch);

    WriteBatch.replayWrites(batch.drainEncoded(), actual);

    assertThat(actual).isEqualTo(expected);
  }

  @Property(tries = 500)
  void reportsMalformedBytesAsInputError(@ForAll byte[] bytes) {
    Throwable failure =
        catchThrowable(() -> WriteBatch.replayWrites(ByteString.copyFrom(bytes), new Rows()));
    assertThat(failure == null || failure instanceof UncheckedIOException).isTrue();
  }

  private static void writeRandomly(long seed, KeyValueWriter writer) {
    var random = new SplittableRandom(seed);
    for (int index = 0; index < 30; index++) {
      switch (random.nextInt(8)) {
        case 0 -> writer.deleteRange(createBytes(random), createBytes(random));
        case 1, 2 -> writer.delete(createBytes(random));
        default -> writer.put(createBytes(random), createBytes(random));
      }
    }
  }

  private static byte[] createBytes(SplittableRandom random) {
    byte[] bytes = new byte[random.nextInt(3)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) (85 * random.nextInt(4));
    }
    return bytes;
  }
}
