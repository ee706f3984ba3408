package dev.anabranch.cluster.wal;

import dev.anabranch.cluster.storage.Checksums;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name and header of a segment file. The header is big-endian:
 *
 * <pre>magic u32 | version u32 | segment u32 | end offset of the previous segment u32 | CRC32C u32
 * </pre>
 *
 * <p>The previous segment's end offset reveals a segment that has lost its tail.
 */
final class SegmentFormat {
  static final String DIRECTORY = "wal";
  static final String SPARE_PREFIX = DIRECTORY + "/spare";
  static final int HEADER_BYTES = 20;

  private static final int MAGIC = 0x414e574c; // "ANWL"
  private static final int VERSION = 1;
  private static final int CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;
  private static final Pattern FILE_NAME = Pattern.compile("[01][0-9]{9}\\.log");
  private static final int NUMBER_LENGTH = 10;

  private SegmentFormat() {}

  static String getPath(int segment) {
    return String.format(Locale.ROOT, "%s/%010d.log", DIRECTORY, segment);
  }

  /** Returns the numbers of the segments on {@code disk} that have their names, ascending. */
  static List<Integer> listSegments(Disk disk) throws IOException {
    return disk.listFiles(DIRECTORY).stream()
        .filter(name -> FILE_NAME.matcher(name).matches())
        .map(name -> Integer.valueOf(name.substring(0, NUMBER_LENGTH)))
        .toList();
  }

  static List<String> listSparePaths(Disk disk) throws IOException {
    return disk.listFiles(DIRECTORY).stream()
        .map(name -> DIRECTORY + "/" + name)
        .filter(path -> path.startsWith(SPARE_PREFIX))
        .toList();
  }

  /** Returns the path of each segment. The newest ones can still have the names of spare files. */
  static NavigableMap<Integer, String> findSegmentPaths(Disk disk) throws IOException {
    NavigableMap<Integer, String> paths = new TreeMap<>();
    listSegments(disk).forEach(segment -> paths.put(segment, getPath(segment)));
    for (int segment : List.copyOf(paths.keySet())) {
      for (int next = segment + 1; !paths.containsKey(next); next++) {
        String sparePath = findSparePath(disk, next);
        if (sparePath == null) {
          break;
        }
        paths.put(next, sparePath);
      }
    }
    return paths;
  }

  private static @Nullable String findSparePath(Disk disk, int segment) throws IOException {
    for (String path : listSparePaths(disk)) {
      try (DiskFile file = disk.openFile(path)) {
        if (readHeader(segment, file).isPresent()) {
          return path;
        }
      }
    }
    return null;
  }

  static ByteBuffer encodeHeader(int segment, int previousEndOffset) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(MAGIC).putInt(VERSION).putInt(segment).putInt(previousEndOffset);
    return header.putInt(Checksums.computeCrc32c(header.array(), 0, CHECKSUM_OFFSET)).flip();
  }

  /**
   * Returns the end offset of the previous segment, or nothing if the header is invalid.
   *
   * @throws IOException if the header is intact but has an unsupported version
   */
  static OptionalInt readHeader(int segment, DiskFile file) throws IOException {
    byte[] content = new byte[HEADER_BYTES];
    ByteBuffer header = ByteBuffer.wrap(content);
    if (file.read(0, ByteBuffer.wrap(content)) < HEADER_BYTES
        || header.getInt() != MAGIC
        || header.getInt(CHECKSUM_OFFSET) != Checksums.computeCrc32c(content, 0, CHECKSUM_OFFSET)) {
      return OptionalInt.empty();
    }
    int version = header.getInt();
    if (version != VERSION) {
      throw new IOException(
          "%s has format version %d, but this release reads version %d"
              .formatted(getPath(segment), version, VERSION));
    }
    return header.getInt() == segment ? OptionalInt.of(header.getInt()) : OptionalInt.empty();
  }
}
