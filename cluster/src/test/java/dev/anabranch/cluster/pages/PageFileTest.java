package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.BlockBatch;
import dev.anabranch.cluster.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PageFileTest {
  @Test
  void batchWritesScatteredPagesOfSeveralGrowingFiles(@TempDir Path directory) throws IOException {
    var disk = new FileDisk(directory);
    var random = new Random(2);
    Map<PageFile, MemoryPages> expectedByFile = new LinkedHashMap<>();
    for (String name : List.of("1", "2", "3")) {
      expectedByFile.put(new PageFile(disk, name), new MemoryPages());
    }

    try (var batch = new BlockBatch(disk.openBlockWriter())) {
      for (int endIndex = 100; endIndex <= 1000; endIndex += 100) {
        for (var entry : expectedByFile.entrySet()) {
          SortedMap<Long, ByteString> contentByIndex = new TreeMap<>();
          for (long pageIndex : random.longs(50, 0, endIndex).toArray()) {
            byte[] content = new byte[random.nextInt(1, PAGE_BYTES + 1)];
            random.nextBytes(content);
            contentByIndex.put(pageIndex, ByteString.copyFrom(content));
            entry.getValue().writePages(pageIndex, content);
          }
          entry.getKey().writePages(contentByIndex, batch);
        }
        batch.flushBlocks();
      }
    }

    for (var entry : expectedByFile.entrySet()) {
      byte[] actual = new byte[1200 * PAGE_BYTES];
      assertThat(entry.getKey().readPages(0, actual).stream()).isEmpty();
      assertThat(actual).isEqualTo(entry.getValue().readPages(0, 1200));
      entry.getKey().closeFile();
    }
  }

  @Test
  void reopenedFileHasItsPagesAndReportsAMisplacedOne(@TempDir Path directory) throws IOException {
    byte[] content = new byte[300 * PAGE_BYTES - 7];
    new Random(1).nextBytes(content);
    PageWrite write = PageWrite.create(5, content);
    SortedMap<Long, ByteString> contentByIndex = new TreeMap<>();
    LongStream.range(5, 305)
        .forEach(index -> contentByIndex.put(index, write.getPageContent(index)));
    var written = new PageFile(new FileDisk(directory), "1");
    try (var batch = new BlockBatch(new FileDisk(directory).openBlockWriter())) {
      written.writePages(contentByIndex, batch);
      batch.flushBlocks();
    }
    written.syncFile();
    written.closeFile();
    Path path = directory.resolve("pages/1");
    byte[] blocks = Files.readAllBytes(path);
    System.arraycopy(blocks, 9 * PageFormat.BLOCK_BYTES, blocks, 0, PageFormat.BLOCK_BYTES);
    Files.write(path, blocks);

    var reopened = new PageFile(new FileDisk(directory), "1");
    reopened.openFile();
    byte[] actual = new byte[400 * PAGE_BYTES];

    assertThat(reopened.readPages(0, new byte[2 * PAGE_BYTES]).stream()).containsExactly(0);
    assertThat(reopened.readPages(1, actual).stream()).isEmpty();
    var expected = new MemoryPages();
    expected.writePages(5, content);
    assertThat(actual).isEqualTo(expected.readPages(1, 400));
    reopened.deleteFile();
    assertThat(path).doesNotExist();
  }
}
