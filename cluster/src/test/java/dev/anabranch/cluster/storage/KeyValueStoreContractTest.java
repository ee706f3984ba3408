package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.environment.VirtualProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every store must behave like RocksDB. The model holds keys and values in hexadecimal. */
@ParameterizedClass
@EnumSource
final class KeyValueStoreContractTest {
  enum StoreKind {
    ROCKS,
    BUFFERED,
    EXTENTS,
    VIRTUAL
  }

  private static final HexFormat HEX = HexFormat.of();
  private static final List<String> KEY_BYTES = List.of("00", "01", "7f", "80", "ff");

  /** Each first byte but 00 and ff is the key of an extent. */
  private static final ExtentLayout EXTENT_LAYOUT =
      new ExtentLayout(key -> key.length > 0 && key[0] != 0 && key[0] != -1 ? 1 : 0, 200, 1000);

  private static final String PLAIN_KEY = "00";
  private static final String KEY_IN_EXTENT = "0101";

  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<String, String> model = new TreeMap<>();
  private final VirtualProcess process =
      new VirtualEnvironment(1).getMachine(new NodeId("east", "east-1")).startProcess();
  private final StoreKind kind;
  @TempDir private Path directory;
  private KeyValueStore store;

  KeyValueStoreContractTest(StoreKind kind) {
    this.kind = kind;
  }

  @BeforeEach
  void openStore() throws IOException {
    store =
        switch (kind) {
          case ROCKS -> RocksStore.open(directory, 8 << 20);
          case BUFFERED -> new BufferedStore(RocksStore.open(directory, 8 << 20), 4 << 10);
          case EXTENTS -> ExtentStore.open(RocksStore.open(directory, 8 << 20), EXTENT_LAYOUT);
          case VIRTUAL -> process.getStore();
        };
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void matchesSortedMapAfterRandomBatches() {
    for (int batchIndex = 0; batchIndex < 300; batchIndex++) {
      store.write(this::addRandomWrites);
      if (batchIndex % 100 == 50) {
        store.flush();
      }
      assertReadsMatch(store, model);
    }
  }

  @Test
  void matchesSortedMapAfterSeveralBatchesWithoutReads() {
    for (int batchIndex = 1; batchIndex <= 2_000; batchIndex++) {
      store.write(this::addRandomWrites);
      if (batchIndex % 10 == 0) {
        assertReadsMatch(store, model);
      }
    }
  }

  @Test
  void snapshotIgnoresLaterWritesAndRefusesReadsOnceClosed() {
    store.write(this::addRandomWrites);
    NavigableMap<String, String> expectedRows = new TreeMap<>(model);
    KeyValueStore.Snapshot snapshot = store.openSnapshot();
    for (int batchIndex = 0; batchIndex < 50; batchIndex++) {
      store.write(this::addRandomWrites);
      assertReadsMatch(snapshot, expectedRows);
    }
    snapshot.close();
    assertThatIllegalStateException().isThrownBy(() -> snapshot.get(HEX.parseHex(PLAIN_KEY)));
    assertThatIllegalStateException().isThrownBy(() -> snapshot.get(HEX.parseHex(KEY_IN_EXTENT)));
  }

  @ParameterizedTest
  @ValueSource(strings = {PLAIN_KEY, KEY_IN_EXTENT})
  void batchThatThrowsWritesNothing(String hexKey) {
    byte[] key = HEX.parseHex(hexKey);
    assertThatThrownBy(
            () ->
                store.write(
                    writer -> {
                      writer.put(key, key);
                      writer.deleteRange(new byte[] {2}, key);
                    }))
        .hasMessage("endKey precedes startKey");
    assertThat(store.get(key)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {PLAIN_KEY, KEY_IN_EXTENT})
  void closeMakesBatchesDurable(String hexKey) throws IOException {
    byte[] key = HEX.parseHex(hexKey);
    store.write(writer -> writer.put(key, new byte[] {2}));
    store.close();
    openStore();
    assertThat(store.get(key)).containsExactly(2);
  }

  private void addRandomWrites(KeyValueWriter writer) {
    for (int index = random.nextInt(12); index > 0; index--) {
      String key = createKey();
      switch (random.nextInt(10)) {
        case 0 -> {
          String endKey = key + createKey();
          writer.deleteRange(HEX.parseHex(key), HEX.parseHex(endKey));
          model.subMap(key, endKey).clear();
        }
        case 1, 2, 3 -> {
          writer.delete(HEX.parseHex(key));
          model.remove(key);
        }
        default -> {
          key += kind == StoreKind.EXTENTS && key.length() == 2 ? createKey() : "";
          String value = createKey().repeat(random.nextInt(100));
          writer.put(HEX.parseHex(key), HEX.parseHex(value));
          model.put(key, value);
        }
      }
    }
  }

  private void assertReadsMatch(KeyValueReader reader, NavigableMap<String, String> expectedRows) {
    String startKey = createKey();
    String endKey = createKey();
    byte[] value = reader.get(HEX.parseHex(startKey));
    assertThat(value == null ? null : HEX.formatHex(value)).isEqualTo(expectedRows.get(startKey));

    List<Map.Entry<String, String>> expectedRange =
        expectedRows.tailMap(startKey).entrySet().stream()
            .filter(row -> row.getKey().compareTo(endKey) < 0)
            .toList();
    int maxRowCount = random.nextInt(1, 20);
    List<Map.Entry<String, String>> rows = new ArrayList<>();
    KeyValueReader.RowVisitor visitor =
        (rowKey, rowValue) -> {
          rows.add(Map.entry(HEX.formatHex(rowKey), HEX.formatHex(rowValue)));
          return rows.size() < maxRowCount;
        };
    reader.scan(HEX.parseHex(startKey), HEX.parseHex(endKey), visitor);
    assertThat(rows).isEqualTo(expectedRange.stream().limit(maxRowCount).toList());
    rows.clear();
    reader.scanReverse(HEX.parseHex(startKey), HEX.parseHex(endKey), visitor);
    assertThat(rows).isEqualTo(expectedRange.reversed().stream().limit(maxRowCount).toList());
  }

  private String createKey() {
    StringBuilder key = new StringBuilder();
    for (int index = random.nextInt(1, 4); index > 0; index--) {
      key.append(KEY_BYTES.get(random.nextInt(KEY_BYTES.size())));
    }
    return key.toString();
  }
}
