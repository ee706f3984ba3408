package dev.anabranch.cluster.wal;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.storage.Checksums;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.cluster.storage.LogOutput;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Appends records to one segment file. One thread uses it.
 *
 * <p>A sync that changes no file metadata needs no commit of the file system's journal. A segment
 * therefore uses a spare file if there is one, and otherwise grows in zero-filled steps ahead of
 * the records. The old records are invalid, because their checksums cover the segment number.
 */
final class SegmentWriter implements Closeable {
  static final int BUFFER_BYTES = 256 << 10;

  private static final int GROWTH_STEPS_PER_SEGMENT = 64;

  private final LogOutput file;
  private final int segment;
  private final int growthBytes;
  private final ByteBuffer buffer;
  private int fileBytes;
  private int writtenOffset;
  private int syncedOffset;

  private SegmentWriter(Disk disk, String path, long position, int segmentBytes)
      throws IOException {
    segment = LogPosition.getSegment(position);
    growthBytes = Math.clamp(segmentBytes / GROWTH_STEPS_PER_SEGMENT, 1, BUFFER_BYTES);
    buffer = ByteBuffer.allocate(Math.min(BUFFER_BYTES, segmentBytes));
    try (DiskFile existingFile = disk.openFile(path)) {
      fileBytes = Math.toIntExact(existingFile.getSize());
    }
    file = disk.openLogOutput(path);
    writtenOffset = LogPosition.getOffset(position);
    syncedOffset = writtenOffset;
  }

  static SegmentWriter createSegment(
      Disk disk, int segment, int previousEndOffset, int segmentBytes) throws IOException {
    String path = SegmentFormat.getPath(segment);
    try (DiskFile file = disk.openFile(path)) {
      file.write(0, SegmentFormat.encodeHeader(segment, previousEndOffset));
      file.sync();
    }
    disk.syncDirectory(SegmentFormat.DIRECTORY);
    long position = LogPosition.create(segment, SegmentFormat.HEADER_BYTES);
    return new SegmentWriter(disk, path, position, segmentBytes);
  }

  /** Like {@link #createSegment}, with one write. The file keeps its {@code path}. */
  static SegmentWriter useSpareFile(
      Disk disk, String path, int segment, int previousEndOffset, int segmentBytes)
      throws IOException {
    var writer = new SegmentWriter(disk, path, LogPosition.create(segment, 0), segmentBytes);
    writer.buffer.put(SegmentFormat.encodeHeader(segment, previousEndOffset));
    writer.sync();
    return writer;
  }

  /** Removes the bytes from {@code endPosition} on, and makes those before it durable. */
  static SegmentWriter resumeSegment(Disk disk, long endPosition, int segmentBytes)
      throws IOException {
    String path = SegmentFormat.getPath(LogPosition.getSegment(endPosition));
    try (DiskFile file = disk.openFile(path)) {
      file.truncate(LogPosition.getOffset(endPosition));
      file.sync();
    }
    disk.syncDirectory(SegmentFormat.DIRECTORY);
    return new SegmentWriter(disk, path, endPosition, segmentBytes);
  }

  long getEndPosition() {
    return LogPosition.create(segment, writtenOffset + buffer.position());
  }

  void writeRecord(long position, MessageLite payload) throws IOException {
    verify(position == getEndPosition(), "record position %s is not the log's end", position);
    int recordBytes = RecordHeader.BYTES + payload.getSerializedSize();
    if (recordBytes > buffer.remaining()) {
      writeBuffer(buffer);
    }
    if (recordBytes <= buffer.remaining()) {
      encodeRecord(buffer, position, payload);
    } else {
      ByteBuffer largeBuffer = ByteBuffer.allocate(recordBytes);
      encodeRecord(largeBuffer, position, payload);
      writeBuffer(largeBuffer);
    }
  }

  void sync() throws IOException {
    writeBuffer(buffer);
    if (writtenOffset == syncedOffset) {
      return;
    }
    if (writtenOffset > fileBytes) {
      file.write(writtenOffset, ByteBuffer.allocate(growthBytes));
      fileBytes = writtenOffset + growthBytes;
    }
    file.sync();
    syncedOffset = writtenOffset;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void encodeRecord(ByteBuffer target, long position, MessageLite payload)
      throws IOException {
    int start = target.arrayOffset() + target.position() + RecordHeader.BYTES;
    int length = payload.getSerializedSize();
    payload.writeTo(CodedOutputStream.newInstance(target.array(), start, length));
    int checksum = Checksums.computeCrc32c(target.array(), start, length);
    new RecordHeader(length, syncedOffset, checksum).encode(target, position);
    target.position(target.position() + length);
  }

  private void writeBuffer(ByteBuffer source) throws IOException {
    int length = source.position();
    if (length > 0) {
      file.write(writtenOffset, source.flip());
      writtenOffset += length;
      source.clear();
    }
  }
}
