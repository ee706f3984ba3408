package dev.anabranch.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code dd} on an emulated disk. Needs a C compiler. */
@Tag("external")
class DiskEmulatorIT {
  private static final int SECTOR_BYTES = 512;
  private static final int SEED_COUNT = 8;

  private final Path dataDirectory;
  private final DiskEmulator disk;
  private final Map<String, String> environment;

  DiskEmulatorIT(@TempDir Path directory) throws IOException {
    Path libraryFile = directory.resolve("emulator.so");
    DiskEmulator.compileLibrary(libraryFile);
    dataDirectory = Files.createDirectory(directory.toRealPath().resolve("data"));
    disk = new DiskEmulator(libraryFile, dataDirectory);
    environment = disk.prepareStart();
  }

  @Test
  void powerCutKeepsSyncedSectorsAndLosesAllOrSomeOthers() throws IOException {
    String synced = "s".repeat(16 * SECTOR_BYTES);
    Set<Boolean> totalLosses = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      disk.prepareStart();
      writeSectors("file", synced, 0, "conv=fdatasync");
      writeSectors("file", "u".repeat(16 * SECTOR_BYTES), 8, "conv=notrunc");

      assertThat(disk.dropUnsyncedWrites(new SplittableRandom(seed))).isPositive();

      String content = Files.readString(dataDirectory.resolve("file"));
      assertThat(content).matches("(s{512}){8}(s{512}|u{512}){8}[u\\x00]*");
      totalLosses.add(content.equals(synced));
    }
    assertThat(totalLosses).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void powerCutKeepsSynchronousWritesAndFilesOutsideTheDataDirectory() throws IOException {
    writeSectors("file", "synchronous", 0, "oflag=sync");
    writeSectors("../outside", "unsynced", 0, "conv=notrunc");

    assertThat(disk.dropUnsyncedWrites(new SplittableRandom(1))).isZero();
  }

  @Test
  void fullDiskRefusesGrowthOrAllWrites() throws IOException {
    writeSectors("file", "first", 0, "conv=fsync");

    disk.setFailure(DiskEmulator.Failure.NO_SPACE_FOR_GROWTH);
    writeSectors("file", "again", 0, "conv=notrunc");
    assertThatThrownBy(() -> writeSectors("file", "more", 1, "conv=notrunc"))
        .hasMessageContaining("No space left");

    disk.setFailure(DiskEmulator.Failure.NO_SPACE_FOR_WRITES);
    assertThatThrownBy(() -> writeSectors("file", "third", 0, "conv=notrunc"))
        .hasMessageContaining("No space left");
    assertThat(dataDirectory.resolve("file")).hasContent("again");
  }

  @Test
  void failedSyncLeavesItsWritesUnsynced() throws IOException {
    disk.setFailure(DiskEmulator.Failure.SYNC_ERROR);

    assertThatThrownBy(() -> writeSectors("file", "x".repeat(32 * SECTOR_BYTES), 0, "conv=fsync"))
        .hasMessageContaining("Input/output error");
    assertThat(disk.dropUnsyncedWrites(new SplittableRandom(1))).isPositive();
  }

  private void writeSectors(String fileName, String text, int firstSector, String option)
      throws IOException {
    Path inputFile = Files.write(dataDirectory.resolveSibling("input"), text.getBytes(UTF_8));
    ProcessBuilder command =
        new ProcessBuilder(
            "dd",
            "if=" + inputFile,
            "of=" + dataDirectory.resolve(fileName),
            "seek=" + firstSector,
            option);
    command.environment().putAll(environment);
    command.environment().put("LC_ALL", "C");
    Subprocesses.runCommand(command);
  }
}
