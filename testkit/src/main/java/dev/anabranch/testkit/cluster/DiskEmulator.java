package dev.anabranch.testkit.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Makes the disk of one node slow, full or faulty, and drops its unsynced writes as a power cut
 * does. The node preloads {@code disk_emulator.c}, which documents the files that they share.
 */
public final class DiskEmulator {
  private static final String SOURCE_NAME = "disk_emulator.c";

  /** The errors that the disk can return. */
  public enum Failure {
    NONE,
    /** ENOSPC for a write that extends a file. */
    NO_SPACE_FOR_GROWTH,
    /** ENOSPC for every write, as on a copy-on-write file system. */
    NO_SPACE_FOR_WRITES,
    /** EIO for every sync. */
    SYNC_ERROR,
    /** EIO for a read of every third block of a page file, until the process has written it. */
    PAGE_READ_ERROR
  }

  private final Path libraryFile;
  private final Path dataDirectory;
  private final Path stateDirectory;

  DiskEmulator(Path libraryFile, Path dataDirectory) {
    this.libraryFile = libraryFile;
    this.dataDirectory = dataDirectory;
    stateDirectory = dataDirectory.resolveSibling("disk-emulator");
  }

  static void compileLibrary(Path libraryFile) throws IOException {
    Path sourceFile = libraryFile.resolveSibling(SOURCE_NAME);
    Files.write(
        sourceFile, Resources.toByteArray(Resources.getResource(DiskEmulator.class, SOURCE_NAME)));
    ProcessBuilder compiler =
        new ProcessBuilder(
            "cc",
            "-shared",
            "-fPIC",
            "-O2",
            "-o",
            libraryFile.toString(),
            sourceFile.toString(),
            "-ldl",
            "-lpthread");
    try {
      Subprocesses.runCommand(compiler);
    } catch (IOException failure) {
      throw new IOException(
          "the disk emulator needs Linux and a C compiler named cc: " + failure.getMessage(),
          failure);
    }
  }

  /** Delays each sync by {@code delay}, including those in progress, and removes any failure. */
  public void setSyncDelay(Duration delay) throws IOException {
    writeControlFile(delay, Failure.NONE);
  }

  /** Sets the failure, which outlasts restarts of the node, and removes any delay. */
  public void setFailure(Failure failure) throws IOException {
    writeControlFile(Duration.ZERO, failure);
  }

  public void removeFaults() throws IOException {
    writeControlFile(Duration.ZERO, Failure.NONE);
  }

  /**
   * Undoes all or some sectors of the writes that the node had not synced when it stopped.
   *
   * @return the number of bytes undone
   */
  @CanIgnoreReturnValue
  public long dropUnsyncedWrites(RandomGenerator random) throws IOException {
    long byteCount = 0;
    try (Stream<Path> files = Files.list(getUndoDirectory())) {
      for (Path logFile :
          files.filter(file -> file.toString().endsWith(".log")).sorted().toList()) {
        Path link = logFile.resolveSibling(MoreFiles.getNameWithoutExtension(logFile) + ".file");
        if (Files.exists(link)) {
          byteCount += UndoLog.readLog(logFile).undoWrites(link, random);
        }
      }
    }
    return byteCount;
  }

  /** Returns the environment for a new process. Earlier writes count as synced from now on. */
  Map<String, String> prepareStart() throws IOException {
    if (Files.exists(stateDirectory)) {
      MoreFiles.deleteDirectoryContents(getUndoDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    } else {
      Files.createDirectories(getUndoDirectory());
      removeFaults();
    }
    return Map.of(
        "LD_PRELOAD", libraryFile.toString(),
        "ANABRANCH_EMULATED_DATA", dataDirectory.toString(),
        "ANABRANCH_EMULATOR_STATE", stateDirectory.toString());
  }

  private Path getUndoDirectory() {
    return stateDirectory.resolve("undo");
  }

  /** Does not truncate the file, because the node has mapped it. */
  @SuppressWarnings("EnumOrdinal") // The C source declares the same constants.
  private void writeControlFile(Duration syncDelay, Failure failure) throws IOException {
    ByteBuffer control = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.nativeOrder());
    control.putInt(Math.toIntExact(syncDelay.toMillis())).putInt(failure.ordinal());
    Files.write(stateDirectory.resolve("control"), control.array(), CREATE, WRITE);
  }
}
