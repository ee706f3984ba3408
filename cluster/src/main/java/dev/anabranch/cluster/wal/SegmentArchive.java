package dev.anabranch.cluster.wal;

import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads synced records and deletes old segments. One thread uses it, so the two never race. */
final class SegmentArchive {
  private final Disk disk;
  private int firstSegment;

  /** Set by this class's thread, and cleared by the writer. */
  private volatile boolean hasSpareFile;

  SegmentArchive(Disk disk, int firstSegment) {
    this.disk = disk;
    this.firstSegment = firstSegment;
  }

  /**
   * Takes the segments after the intact prefix out of the log, newest first, so that a crash in
   * between leaves a prefix. Those of a corrupt log are kept under another name for inspection.
   */
  void removeUnreadableSegments(LogScan scan) throws IOException {
    // Its records could be valid again if the segment numbers have started over.
    disk.deleteFile(SegmentFormat.SPARE_PATH);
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
   * Deletes oldest first and syncs each deletion, so that a crash leaves no gap. Keeps one spare
   * file.
   */
  void deleteSegmentsBefore(int segment) throws IOException {
    while (firstSegment < segment) {
      String path = SegmentFormat.getPath(firstSegment++);
      boolean isKept = !hasSpareFile;
      if (isKept) {
        disk.renameFile(path, SegmentFormat.SPARE_PATH);
      } else {
        disk.deleteFile(path);
      }
      disk.syncDirectory(SegmentFormat.DIRECTORY);
      if (isKept) {
        hasSpareFile = true;
      }
    }
  }

  /** Starts {@code segment}, in the spare file if there is one. The writer thread calls this. */
  SegmentWriter startSegment(int segment, int previousEndOffset, int segmentBytes)
      throws IOException {
    if (!hasSpareFile) {
      return SegmentWriter.createSegment(disk, segment, previousEndOffset, segmentBytes);
    }
    SegmentWriter writer =
        SegmentWriter.reuseSpareFile(disk, segment, previousEndOffset, segmentBytes);
    hasSpareFile = false;
    return writer;
  }

  /** Reads in order until {@code maxBytes} is reached or a position has been deleted. */
  List<byte[]> readPayloads(long[] positions, long maxBytes) throws IOException {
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
