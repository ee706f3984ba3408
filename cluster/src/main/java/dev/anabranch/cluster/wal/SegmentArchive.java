package dev.anabranch.cluster.wal;

import dev.anabranch.cluster.storage.DirectChannels;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads synced records, and creates, renames and deletes files for the writer, which therefore
 * waits for no commit of the file system's journal. One thread reads and deletes segments, so the
 * two never race. Another prepares files, which takes too long for that one.
 */
final class SegmentArchive {
  /** Covers the segments from one checkpoint to the end of the next. */
  private static final int RETAINED_FILE_COUNT = 5;

  private final Disk disk;
  private int firstSegment;

  private final Queue<String> sparePaths = new ConcurrentLinkedQueue<>();
  private final Queue<Map.Entry<Integer, String>> unnamedSegments = new ConcurrentLinkedQueue<>();
  private final AtomicLong spareNumber = new AtomicLong();

  SegmentArchive(Disk disk, int firstSegment) {
    this.disk = disk;
    this.firstSegment = firstSegment;
  }

  /**
   * Takes the segments after the intact prefix out of the log, newest first, so that a crash in
   * between leaves a prefix. Those of a corrupt log are kept under another name for inspection.
   */
  void removeUnreadableSegments(LogScan scan) throws IOException {
    for (Map.Entry<Integer, String> entry : SegmentFormat.findSegmentPaths(disk).entrySet()) {
      if (entry.getValue().startsWith(SegmentFormat.SPARE_PREFIX)) {
        addUnnamedSegment(entry.getKey(), entry.getValue());
        nameSegments();
        disk.syncDirectory(SegmentFormat.DIRECTORY);
      }
    }
    // Their records could be valid again if the segment numbers have started over.
    for (String path : SegmentFormat.listSparePaths(disk)) {
      disk.deleteFile(path);
      disk.syncDirectory(SegmentFormat.DIRECTORY);
    }
    for (int segment : SegmentFormat.listSegments(disk).reversed()) {
      if (LogPosition.create(segment, 0) < scan.endPosition()) {
        return;
      }
      String path = SegmentFormat.getPath(segment);
      if (scan.corruption() == null) {
        disk.deleteFile(path);
      } else {
        disk.renameFile(path, path + ".corrupt");
      }
      disk.syncDirectory(SegmentFormat.DIRECTORY);
    }
  }

  /**
   * Deletes oldest first and syncs each deletion, so that a crash leaves no gap. Keeps some spare
   * files.
   */
  void deleteSegmentsBefore(int segment, int lastSegment) throws IOException {
    if (firstSegment < segment) {
      // A start finds a segment in a spare file only after one that has its name.
      nameSegments();
      disk.syncDirectory(SegmentFormat.DIRECTORY);
      SegmentNumberFile.forFirstSegment(disk).writeSegment(segment);
    }
    int maxSpareCount = Math.max(1, RETAINED_FILE_COUNT - (lastSegment - segment + 1));
    while (firstSegment < segment) {
      String path = SegmentFormat.getPath(firstSegment++);
      if (sparePaths.size() < maxSpareCount) {
        String sparePath = createSparePath();
        disk.renameFile(path, sparePath);
        addSpareFile(sparePath);
      } else {
        disk.deleteFile(path);
        disk.syncDirectory(SegmentFormat.DIRECTORY);
      }
    }
  }

  /** Fills a new file with zeros, unless there is a spare file. */
  void prepareSpareFile(int segmentBytes) throws IOException {
    if (!sparePaths.isEmpty()) {
      return;
    }
    String path = createSparePath();
    int writeBytes = Math.min(SegmentWriter.BUFFER_BYTES, segmentBytes);
    ByteBuffer zeros =
        DirectChannels.allocateBlocks(Math.ceilDiv(writeBytes, DirectChannels.BLOCK_BYTES));
    try (DiskFile file = disk.openUncachedFile(path)) {
      // A segment's last record ends after segmentBytes.
      for (long position = 0; position <= segmentBytes; position += zeros.capacity()) {
        file.write(position, zeros.clear());
      }
      file.sync();
    }
    addSpareFile(path);
  }

  /** The writer thread calls this. */
  @Nullable String pollSparePath() {
    return sparePaths.poll();
  }

  /** The writer thread calls this once the header of {@code segment} is durable in {@code path}. */
  void addUnnamedSegment(int segment, String path) {
    unnamedSegments.add(Map.entry(segment, path));
  }

  /** Precedes every use of a segment's name. It makes no name durable. */
  synchronized void nameSegments() throws IOException {
    while (!unnamedSegments.isEmpty()) {
      Map.Entry<Integer, String> unnamed = unnamedSegments.element();
      disk.renameFile(unnamed.getValue(), SegmentFormat.getPath(unnamed.getKey()));
      unnamedSegments.remove();
    }
  }

  private String createSparePath() {
    return SegmentFormat.SPARE_PREFIX + "-" + spareNumber.incrementAndGet();
  }

  private void addSpareFile(String path) throws IOException {
    disk.syncDirectory(SegmentFormat.DIRECTORY);
    sparePaths.add(path);
  }

  /** Reads in order until {@code maxBytes} is reached or a position has been deleted. */
  List<byte[]> readPayloads(long[] positions, long maxBytes) throws IOException {
    nameSegments();
    List<byte[]> payloads = new ArrayList<>();
    long remainingBytes = maxBytes;
    while (payloads.size() < positions.length && remainingBytes > 0) {
      int segment = LogPosition.getSegment(positions[payloads.size()]);
      if (segment < firstSegment) {
        break;
      }
      try (DiskFile file = disk.openFile(SegmentFormat.getPath(segment))) {
        do {
          payloads.add(readPayload(file, positions[payloads.size()]));
          remainingBytes -= payloads.getLast().length;
        } while (payloads.size() < positions.length
            && remainingBytes > 0
            && LogPosition.getSegment(positions[payloads.size()]) == segment);
      }
    }
    return payloads;
  }

  private static byte[] readPayload(DiskFile file, long position) throws IOException {
    int offset = LogPosition.getOffset(position);
    ByteBuffer headerBytes = ByteBuffer.allocate(RecordHeader.BYTES);
    file.read(offset, headerBytes);
    RecordHeader header = RecordHeader.decode(headerBytes.flip(), 0, position);
    if (header == null) {
      throw new CorruptLogException(position);
    }
    byte[] payload = new byte[header.payloadLength()];
    file.read((long) offset + RecordHeader.BYTES, ByteBuffer.wrap(payload));
    if (!header.matchesPayload(ByteBuffer.wrap(payload), 0)) {
      throw new CorruptLogException(position);
    }
    return payload;
  }
}
