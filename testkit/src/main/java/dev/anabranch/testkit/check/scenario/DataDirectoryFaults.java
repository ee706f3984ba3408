package dev.anabranch.testkit.check.scenario;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Copies and damages the data directory of a stopped or paused node. */
final class DataDirectoryFaults {
  private static final int TORN_RECORD_BYTES = 300;

  private DataDirectoryFaults() {}

  static void copyDirectory(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    }
  }

  /** Writes random bytes after the content of the log file that was written last. */
  static void tearLog(Path dataDirectory, RandomGenerator random) throws IOException {
    Path logFile =
        listFiles(dataDirectory).stream()
            .filter(DataDirectoryFaults::isLogFile)
            .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
            .orElseThrow(() -> new IOException(dataDirectory + " has no log file"));
    byte[] fragment = new byte[TORN_RECORD_BYTES];
    random.nextBytes(fragment);
    try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "rw")) {
      file.seek(getContentLength(logFile));
      file.write(fragment);
    }
  }

  /** Inverts one byte of a log file or a table file, and returns that file. */
  static Path corruptFile(Path dataDirectory, RandomGenerator random) throws IOException {
    List<Path> candidates =
        listFiles(dataDirectory).stream()
            .filter(file -> isLogFile(file) || file.toString().endsWith(".sst"))
            .toList();
    Path corruptedFile = candidates.get(random.nextInt(candidates.size()));
    long offset = random.nextLong(getContentLength(corruptedFile));
    try (RandomAccessFile file = new RandomAccessFile(corruptedFile.toFile(), "rw")) {
      file.seek(offset);
      int original = file.read();
      file.seek(offset);
      file.write(~original);
    }
    return corruptedFile;
  }

  static List<ByteString> readLogFiles(Path dataDirectory) throws IOException {
    List<ByteString> contents = new ArrayList<>();
    for (Path file : listFiles(dataDirectory)) {
      if (isLogFile(file)) {
        contents.add(ByteString.copyFrom(Files.readAllBytes(file)));
      }
    }
    return contents;
  }

  private static boolean isLogFile(Path file) {
    return file.resolveSibling("").endsWith("wal") && file.toString().endsWith(".log");
  }

  /** Returns the files that have content, in name order. */
  private static List<Path> listFiles(Path directory) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (getContentLength(path) > 0) {
          files.add(path);
        }
      }
    }
    return files;
  }

  /** Returns the file's length without the zeros that preallocation leaves at its end. */
  private static int getContentLength(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }
}
