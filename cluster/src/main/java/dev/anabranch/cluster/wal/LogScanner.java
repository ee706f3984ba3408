package dev.anabranch.cluster.wal;

import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalInt;

/**
 * Reads the intact prefix of a log without changing any file.
 *
 * <p>A batch is written only after the previous one is synced, and a segment only after its header
 * and its predecessor are. A power cut can therefore damage the last batch only. Invalid bytes are
 * a torn tail if nothing from a later batch follows them, and corruption otherwise.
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
    return new LogScanner(disk, visitor).scanSegments(SegmentFormat.listSegments(disk));
  }

  private LogScan scanSegments(List<Integer> segments) throws IOException {
    int firstSegment = segments.isEmpty() ? 1 : segments.getFirst();
    long endPosition = LogPosition.create(firstSegment, 0);
    byte[] content = new byte[0];
    for (int segment : segments) {
      byte[] nextContent = readSegment(segment);
      OptionalInt previousEndOffset = SegmentFormat.decodeHeader(segment, nextContent);
      if (previousEndOffset.isEmpty()) {
        if (segment == segments.getLast() && nextContent.length <= SegmentFormat.HEADER_BYTES) {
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
      content = nextContent;
      endPosition = visitRecords(segment, content);
    }
    boolean isCorrupt = containsLaterBatch(content, endPosition);
    return new LogScan(
        firstSegment,
        endPosition,
        isCorrupt ? new CorruptLogException(endPosition).getMessage() : null);
  }

  private byte[] readSegment(int segment) throws IOException {
    try (DiskFile file = disk.openFile(SegmentFormat.getPath(segment))) {
      byte[] content = new byte[Math.toIntExact(file.getSize())];
      // A file channel allocates a direct buffer as large as each read.
      for (int offset = 0; offset < content.length; offset += SegmentWriter.BUFFER_BYTES) {
        int length = Math.min(SegmentWriter.BUFFER_BYTES, content.length - offset);
        file.read(offset, ByteBuffer.wrap(content, offset, length));
      }
      return content;
    }
  }

  /** Returns the position of the first invalid record. */
  private long visitRecords(int segment, byte[] content) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    int offset = SegmentFormat.HEADER_BYTES;
    while (true) {
      long position = LogPosition.create(segment, offset);
      RecordHeader header = RecordHeader.decode(buffer, offset, position);
      int payloadOffset = offset + RecordHeader.BYTES;
      if (header == null || !header.matchesPayload(content, payloadOffset)) {
        return position;
      }
      visitor.visit(position, buffer.slice(payloadOffset, header.payloadLength()));
      offset = payloadOffset + header.payloadLength();
    }
  }

  private static boolean containsLaterBatch(byte[] content, long endPosition) {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    int segment = LogPosition.getSegment(endPosition);
    int endOffset = LogPosition.getOffset(endPosition);
    for (int offset = endOffset + 1; offset < content.length; offset++) {
      RecordHeader header =
          RecordHeader.decode(buffer, offset, LogPosition.create(segment, offset));
      if (header != null && header.batchOffset() > endOffset) {
        return true;
      }
    }
    return false;
  }
}
