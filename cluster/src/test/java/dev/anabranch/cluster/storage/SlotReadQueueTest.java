package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.SlotFile.Slot;
import dev.anabranch.cluster.storage.SlotFile.ValueWrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SlotReadQueueTest {
  private final Queue<Runnable> loopTasks = new ArrayDeque<>();
  private final Queue<Runnable> readTasks = new ArrayDeque<>();
  private final List<SlotFile> files = new ArrayList<>();
  private Path directory;
  private FileDisk disk;
  private SlotReadQueue queue;

  private record StoredValue(SlotFile file, Slot slot, ByteString value) {}

  @BeforeEach
  void createQueue(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    disk = new FileDisk(directory);
    queue = new SlotReadQueue(disk, readTasks::add);
  }

  @AfterEach
  void closeQueue() throws IOException {
    queue.close();
    for (SlotFile file : files) {
      file.deleteFile();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void batchesEqualSingleReadsOfIntactAndDamagedFiles(long seed) throws IOException {
    Random random = new Random(seed);
    List<StoredValue> values = new ArrayList<>();
    for (String name : List.of("intact", "corrupt", "truncated", "deleted")) {
      values.addAll(writeValues(name, 30, random.nextBoolean() ? 30_000 : 400_000, random));
    }
    byte[] content = Files.readAllBytes(directory.resolve("corrupt"));
    random.ints(20, 0, content.length).forEach(index -> content[index] ^= 1);
    Files.write(directory.resolve("corrupt"), content);
    byte[] longContent = Files.readAllBytes(directory.resolve("truncated"));
    Files.write(directory.resolve("truncated"), Arrays.copyOf(longContent, longContent.length / 2));
    files.getLast().deleteFile();
    Collections.shuffle(values, random);

    List<CompletableFuture<ByteString>> reads = new ArrayList<>();
    for (StoredValue stored : values) {
      reads.add(submitRead(stored));
      if (random.nextInt(20) == 0) {
        runTasks(loopTasks);
      }
    }
    runTasks(loopTasks);
    runTasks(readTasks);

    for (int index = 0; index < values.size(); index++) {
      StoredValue stored = values.get(index);
      CompletableFuture<ByteString> read = reads.get(index);
      if (read.isCompletedExceptionally()) {
        assertThatIOException().isThrownBy(() -> stored.file.readValue(stored.slot));
      } else {
        assertThat(read.resultNow().equals(stored.file.readValue(stored.slot))).isTrue();
        assertThat(read.resultNow().equals(stored.value)).isTrue();
      }
    }
    assertThat(reads.stream().filter(CompletableFuture::isCompletedExceptionally))
        .hasSizeBetween(40, 90);
  }

  @Test
  void waitingReadsShareOneTaskAlsoIfALoopDropsItsTask() throws IOException {
    var reads =
        writeValues("slots", 5, 9_000, new Random(1)).stream().map(this::submitRead).toList();

    loopTasks.remove();
    runTasks(loopTasks);

    assertThat(readTasks).hasSize(1);
    runTasks(readTasks);
    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
  }

  @Test
  void readerReportsEachCompleteReadOnce() throws IOException {
    Files.write(directory.resolve("blocks"), new byte[2 * DirectChannels.BLOCK_BYTES]);
    List<Integer> completedIndexes = new ArrayList<>();
    try (DiskFile file = disk.openUncachedFile("blocks");
        BlockReader reader = disk.openBlockReader()) {
      List<BlockReader.BlockRead> reads = new ArrayList<>();
      for (int index : List.of(0, 1, 2)) {
        long position = (long) index * DirectChannels.BLOCK_BYTES;
        reads.add(
            new BlockReader.BlockRead(
                file,
                position,
                DirectChannels.allocateBlocks(1),
                () -> completedIndexes.add(index)));
      }
      reader.readBlocks(reads);
    }

    assertThat(completedIndexes).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void retainedDescriptorOutlastsTheClose() throws IOException {
    DiskFile file = disk.openUncachedFile("blocks");
    assumeTrue(LinuxCalls.isSupported() && file instanceof AlignedFile);
    AlignedFile aligned = (AlignedFile) file;
    Path link = Path.of("/proc/self/fd/" + aligned.retainDescriptor());

    aligned.close();

    assertThat(Files.isSameFile(link, directory.resolve("blocks"))).isTrue();
    assertThatIOException().isThrownBy(aligned::retainDescriptor);
    aligned.releaseDescriptor();
  }

  private CompletableFuture<ByteString> submitRead(StoredValue stored) {
    CompletableFuture<ByteString> value = new CompletableFuture<>();
    queue.submitRead(stored.file, stored.slot, loopTasks::add, value);
    return value;
  }

  private List<StoredValue> writeValues(String name, int count, int maxBytes, Random random)
      throws IOException {
    SlotFile file = new SlotFile(disk, name, new AtomicLong(Long.MAX_VALUE));
    files.add(file);
    List<StoredValue> values = new ArrayList<>();
    List<ValueWrite> writes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] bytes = new byte[1 + random.nextInt(maxBytes)];
      random.nextBytes(bytes);
      ByteString value = ByteString.copyFrom(bytes);
      Slot slot = file.allocateSlot(bytes.length, null);
      values.add(new StoredValue(file, slot, value));
      writes.add(new ValueWrite(slot, value, 0));
    }
    try (BlockBatch batch = new BlockBatch(disk.openBlockWriter())) {
      file.writeValues(writes, batch);
    }
    return values;
  }

  private static void runTasks(Queue<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
