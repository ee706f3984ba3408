package dev.anabranch.testkit.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The unsynced writes of one file, oldest first, as {@code disk_emulator.c} has logged them. */
record UndoLog(List<UnsyncedWrite> writes) {
  private static final int SECTOR_BYTES = 512;
  private static final int HEADER_BYTES = 4 * Long.BYTES;
  private static final long SYNC_RECORD_OFFSET = -1;

  /** {@code oldBytes} ends where the file ended before the write. */
  record UnsyncedWrite(long offset, long length, long oldFileSize, ByteBuffer oldBytes) {}

  /** Ignores an incomplete last record, whose write has not begun. */
  static UndoLog readLog(Path logFile) throws IOException {
    ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(logFile)).order(ByteOrder.nativeOrder());
    NavigableMap<Long, UnsyncedWrite> writesByLogPosition = new TreeMap<>();
    while (log.remaining() >= HEADER_BYTES) {
      long logPosition = log.position();
      long offset = log.getLong();
      long length = log.getLong();
      long oldFileSize = log.getLong();
      int oldByteCount = Math.toIntExact(log.getLong());
      if (oldByteCount > log.remaining()) {
        break;
      }
      if (offset == SYNC_RECORD_OFFSET) {
        writesByLogPosition.headMap(length).clear();
      } else {
        ByteBuffer oldBytes = log.slice(log.position(), oldByteCount);
        writesByLogPosition.put(
            logPosition, new UnsyncedWrite(offset, length, oldFileSize, oldBytes));
        log.position(log.position() + oldByteCount);
      }
    }
    return new UndoLog(List.copyOf(writesByLogPosition.values()));
  }

  /**
   * Returns either all sectors or a random half of them to their synced content, and drops the same
   * share of the file's growth.
   *
   * @return the number of bytes undone
   */
  long undoWrites(Path file, RandomGenerator random) throws IOException {
    boolean losesAll = random.nextBoolean();
    Map<Long, Boolean> isLostBySector = new HashMap<>();
    long byteCount = 0;
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long size = channel.size();
      for (UnsyncedWrite write : writes.reversed()) {
        long endOffset = Math.min(write.offset() + write.length(), size);
        for (long offset = write.offset(); offset < endOffset; ) {
          long sector = offset / SECTOR_BYTES;
          int length = (int) (Math.min(endOffset, (sector + 1) * SECTOR_BYTES) - offset);
          if (losesAll || isLostBySector.computeIfAbsent(sector, _ -> random.nextBoolean())) {
            byteCount += channel.write(getOldBytes(write, offset, length), offset);
          }
          offset += length;
        }
      }
      long syncedSize = writes.isEmpty() ? size : Math.min(size, writes.getFirst().oldFileSize());
      channel.truncate(losesAll ? syncedSize : random.nextLong(syncedSize, size + 1));
    }
    return byteCount;
  }

  /** Returns zeros for the bytes that the write appended. */
  private static ByteBuffer getOldBytes(UnsyncedWrite write, long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    int index = (int) (offset - write.offset());
    int oldByteCount = Math.min(length, write.oldBytes().limit() - index);
    return oldByteCount > 0 ? bytes.put(0, write.oldBytes(), index, oldByteCount) : bytes;
  }
}
