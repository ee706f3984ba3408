package dev.anabranch.cluster.wal;

import static java.util.Objects.requireNonNull;

import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;

/**
 * Reads the intact prefix of a log without changing any file.
 *
 * <p>A batch is written only after the previous one is synced, and a segment only after its header
 * and its predecessor are. A power cut can therefore damage the last batch only. Invalid bytes are
 * a torn tail if nothing from a later batch follows them and no {@link EndPositionFile} covers
 * them, and corruption otherwise.
 */
public final class LogScanner {
  private final Disk disk;
  private final RecordVisitor visitor;

  /** Receives records in log order. {@code payload} is valid during the call only. */
  @FunctionalInterface
  public interface RecordVisitor {
    void visit(long position, ByteBuffer payload) throws IOException;
  }

  private LogScanner(Disk disk, RecordVisitor visitor) {
    this.disk = disk;
    this.visitor = visitor;
  }

  public static LogScan scanLog(Disk disk, RecordVisitor visitor) throws IOException {
    LogScan scan = new LogScanner(disk, visitor).scanSegments(SegmentFormat.findSegmentPaths(disk));
    int lastSegment = SegmentNumberFile.forLastSegment(disk).readSegment();
    if (scan.corruption() == null
        && lastSegment != 0
        && scan.endPosition() < LogPosition.create(lastSegment, SegmentFormat.HEADER_BYTES)) {
      String corruption = "it has no segment " + SegmentFormat.getPath(lastSegment);
      return new LogScan(scan.firstSegment(), scan.endPosition(), corruption);
    }
    int firstSegment = SegmentNumberFile.forFirstSegment(disk).readSegment();
    if (scan.corruption() == null && firstSegment != 0 && scan.firstSegment() > firstSegment) {
      String corruption = "it has no segment " + SegmentFormat.getPath(firstSegment);
      return new LogScan(scan.firstSegment(), scan.endPosition(), corruption);
    }
    if (scan.corruption() == null && scan.endPosition() < EndPositionFile.readPosition(disk)) {
      String corruption = new CorruptLogException(scan.endPosition()).getMessage();
      return new LogScan(scan.firstSegment(), scan.endPosition(), corruption);
    }
    return scan;
  }

  private LogScan scanSegments(NavigableMap<Integer, String> paths) throws IOException {
    List<Integer> segments = List.copyOf(paths.keySet());
    int firstSegment = segments.isEmpty() ? 1 : segments.getFirst();
    long endPosition = LogPosition.create(firstSegment, 0);
    ByteBuffer content = ByteBuffer.allocate(0);
    for (int segment : segments) {
      try (DiskFile file = disk.openFile(requireNonNull(paths.get(segment)))) {
        OptionalInt previousEndOffset = SegmentFormat.readHeader(segment, file);
        if (previousEndOffset.isEmpty()) {
          if (segment == segments.getLast() && file.getSize() <= SegmentFormat.HEADER_BYTES) {
            break;
          }
          String corruption = "invalid header in " + SegmentFormat.getPath(segment);
          return new LogScan(firstSegment, endPosition, corruption);
        }
        if (segment != firstSegment
            && endPosition != LogPosition.create(segment - 1, previousEndOffset.getAsInt())) {
          String corruption = "missing or invalid records before " + SegmentFormat.getPath(segment);
          return new LogScan(firstSegment, endPosition, corruption);
        }
        content = readContent(file, content);
      }
      endPosition = visitRecords(segment, content);
    }
    boolean isCorrupt = containsLaterBatch(content, endPosition);
    return new LogScan(
        firstSegment,
        endPosition,
        isCorrupt ? new CorruptLogException(endPosition).getMessage() : null);
  }

  /**
   * Reuses {@code spareBuffer} if it is large enough, so that a scan holds one segment in memory.
   */
  private static ByteBuffer readContent(DiskFile file, ByteBuffer spareBuffer) throws IOException {
    int size = Math.toIntExact(file.getSize());
    ByteBuffer content =
        size <= spareBuffer.capacity()
            ? spareBuffer.clear()
            : ByteBuffer.allocate(size + size / 16);
    // A file channel allocates a direct buffer as large as each read.
    for (int offset = 0; offset < size; offset += SegmentWriter.BUFFER_BYTES) {
      file.read(offset, content.slice(offset, Math.min(SegmentWriter.BUFFER_BYTES, size - offset)));
    }
    return content.limit(size);
  }

  /** Returns the position of the first invalid record. */
  private long visitRecords(int segment, ByteBuffer buffer) throws IOException {
    int offset = SegmentFormat.HEADER_BYTES;
    while (true) {
      long position = LogPosition.create(segment, offset);
      RecordHeader header = RecordHeader.decode(buffer, offset, position);
      int payloadOffset = offset + RecordHeader.BYTES;
      if (header == null || !header.matchesPayload(buffer, payloadOffset)) {
        return position;
      }
      visitor.visit(position, buffer.slice(payloadOffset, header.payloadLength()));
      offset = payloadOffset + header.payloadLength();
    }
  }

  private static boolean containsLaterBatch(ByteBuffer buffer, long endPosition) {
    int segment = LogPosition.getSegment(endPosition);
    int endOffset = LogPosition.getOffset(endPosition);
    for (int offset = endOffset + 1; offset < buffer.limit(); offset++) {
      RecordHeader header =
          RecordHeader.decode(buffer, offset, LogPosition.create(segment, offset));
      if (header != null && header.batchOffset() > endOffset) {
        return true;
      }
    }
    return false;
  }
}
