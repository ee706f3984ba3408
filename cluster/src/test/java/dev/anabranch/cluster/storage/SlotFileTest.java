package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.SlotFile.Slot;
import dev.anabranch.cluster.storage.SlotFile.ValueWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class SlotFileTest {
  private static final long LIMIT_BYTES = 8 << 20;

  private final AtomicLong availableBytes = new AtomicLong(LIMIT_BYTES);
  private final Random random = new Random(1);
  private Path path;
  private SlotFile file;
  private BlockBatch batch;

  @BeforeEach
  void createFile(@TempDir Path directory) {
    path = directory.resolve("slots");
    file = new SlotFile(new FileDisk(directory), "slots", availableBytes);
    batch = new BlockBatch(new FileDisk(directory).openBlockWriter());
  }

  @AfterEach
  void closeBatch() throws IOException {
    batch.close();
  }

  @Test
  void oneBatchWritesManyValuesAndReusedSlotsInOrder() throws IOException {
    Slot[] slots = new Slot[50];
    ByteString[] values = new ByteString[slots.length];
    List<ValueWrite> writes = new ArrayList<>();
    for (int round = 0; round < 400; round++) {
      int index = round < slots.length ? round : random.nextInt(slots.length);
      values[index] = createValue(1 + random.nextInt(60_000));
      slots[index] = file.allocateSlot(values[index].size(), slots[index]);
      writes.add(new ValueWrite(slots[index], values[index], 0));
    }

    file.writeValues(writes, batch);

    for (int index = 0; index < slots.length; index++) {
      assertThat(file.readValue(slots[index]).equals(values[index])).isTrue();
    }
  }

  @Test
  void growingValuesReadBackAndReuseFreedSlots() throws IOException {
    Slot[] slots = new Slot[20];
    ByteString[] values = new ByteString[slots.length];
    Arrays.fill(values, ByteString.EMPTY);
    for (int round = 0; round < 5_000; round++) {
      int index = random.nextInt(slots.length);
      Slot previous = slots[index];
      if (previous != null) {
        assertThat(file.readValue(Slot.decode(previous.encode())).equals(values[index])).isTrue();
      }
      ByteString prefix = values[index].size() > 60_000 ? ByteString.EMPTY : values[index];
      values[index] = prefix.concat(createValue(1 + random.nextInt(3_000)));
      slots[index] = file.allocateSlot(values[index].size(), previous);
      boolean isAppend = previous != null && previous.firstPage() == slots[index].firstPage();
      writeValue(slots[index], values[index], isAppend ? prefix.size() : 0);
    }

    assertThat(Files.size(path)).isLessThan(3L * slots.length * 65_536);
  }

  @Test
  void lostWriteDoesNotReturnThePreviousValue() throws IOException {
    Slot first = file.allocateSlot(100, null);
    writeValue(first, createValue(100), 0);

    Slot second = file.allocateSlot(100, first);

    assertThat(second.firstPage()).isEqualTo(first.firstPage());
    assertThatIOException().isThrownBy(() -> file.readValue(second));
  }

  @Test
  void corruptOrTruncatedValueIsNotReturned() throws IOException {
    Slot slot = file.allocateSlot(10_000, null);
    writeValue(slot, createValue(10_000), 0);
    byte[] content = Files.readAllBytes(path);

    Files.write(path, Arrays.copyOf(content, 8_192));
    assertThatIOException().isThrownBy(() -> file.readValue(slot));

    content[5_000] ^= 1;
    Files.write(path, content);
    assertThatIOException().isThrownBy(() -> file.readValue(slot));
  }

  @Test
  void fileStaysWithinItsLimitAndReturnsItsSpace() throws IOException {
    Slot slot = null;
    for (int index = 0; index < 8; index++) {
      slot = file.allocateSlot(SlotFile.MAX_VALUE_BYTES, null);
    }
    writeValue(slot, createValue(SlotFile.MAX_VALUE_BYTES), 0);

    assertThat(Files.size(path)).isEqualTo(LIMIT_BYTES);
    assertThat(file.allocateSlot(1, null)).isNull();

    file.deleteFile();
    file.deleteFile();
    assertThat(path).doesNotExist();
    assertThat(availableBytes).hasValue(LIMIT_BYTES);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsAndWritesLeakNoNativeMemory() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 20);
    long initialBytes = readResidentBytes();

    try (DiskFile uncachedFile = new FileDisk(path.getParent()).openUncachedFile("slots")) {
      for (int round = 0; round < 300; round++) {
        uncachedFile.write(0, buffer.clear());
        assertThat(uncachedFile.read(0, buffer.clear())).isEqualTo(buffer.capacity());
      }
    }

    assertThat(readResidentBytes() - initialBytes).isLessThan(150L << 20);
  }

  private static long readResidentBytes() throws IOException {
    String pageCount =
        Splitter.on(' ').splitToList(Files.readString(Path.of("/proc/self/statm"))).get(1);
    return Long.parseLong(pageCount) * DirectChannels.BLOCK_BYTES;
  }

  private void writeValue(Slot slot, ByteString value, int unchangedBytes) throws IOException {
    file.writeValues(List.of(new ValueWrite(slot, value, unchangedBytes)), batch);
  }

  private ByteString createValue(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
