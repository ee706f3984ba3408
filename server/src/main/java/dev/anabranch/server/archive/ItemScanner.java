package dev.anabranch.server.archive;

import dev.anabranch.server.archive.ArchivedRun.Segment;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Verifies the checksum of one item and divides it into segments, in constant memory. */
final class ItemScanner {
  // A segment is a page of a history. With one event of the maximum size, it stays below gRPC's
  // limit of 4 MB.
  private static final int MAX_SEGMENT_BYTES = 2 << 20;

  private final InputStream input;
  private final Manifest.Run run;
  private final CRC32C itemChecksum = new CRC32C();
  private final CRC32C segmentChecksum = new CRC32C();
  private final byte[] buffer = new byte[16 << 10];
  private long offset;

  ItemScanner(InputStream input, Manifest.Run run) {
    this.input = input;
    this.run = run;
  }

  /** Call it once. */
  ArchivedRun scanItem() throws IOException {
    readFieldLength();
    long historyBytes = readFieldLength();
    List<Segment> history = scanEvents(offset + historyBytes);
    long descriptionOffset = offset;
    segmentChecksum.reset();
    skipBytes(readFieldLength());
    if (offset != run.length()
        || history.isEmpty()
        || (int) itemChecksum.getValue() != run.checksum()) {
      throw createChecksumError();
    }
    return new ArchivedRun(
        history, createSegment(0, descriptionOffset, offset, segmentChecksum.getValue()));
  }

  private List<Segment> scanEvents(long endOffset) throws IOException {
    List<Segment> segments = new ArrayList<>();
    long firstEventId = 1;
    long segmentOffset = offset;
    segmentChecksum.reset();
    for (long eventId = 1; offset < endOffset; eventId++) {
      long eventOffset = offset;
      long earlierChecksum = segmentChecksum.getValue();
      long eventBytes = readFieldLength();
      if (eventId > firstEventId && offset + eventBytes - segmentOffset > MAX_SEGMENT_BYTES) {
        segments.add(createSegment(firstEventId, segmentOffset, eventOffset, earlierChecksum));
        firstEventId = eventId;
        segmentOffset = eventOffset;
        segmentChecksum.reset();
        segmentChecksum.update(buffer, 0, (int) (offset - eventOffset));
      }
      skipBytes(eventBytes);
    }
    if (offset > segmentOffset) {
      segments.add(createSegment(firstEventId, segmentOffset, offset, segmentChecksum.getValue()));
    }
    return List.copyOf(segments);
  }

  private static Segment createSegment(
      long firstEventId, long startOffset, long endOffset, long checksum) {
    return new Segment(firstEventId, startOffset, (int) (endOffset - startOffset), (int) checksum);
  }

  /** Reads a tag and a length, whose bytes stay at the start of the buffer. */
  private long readFieldLength() throws IOException {
    long fieldOffset = offset;
    readVarint(fieldOffset);
    long length = readVarint(fieldOffset);
    if (length < 0 || length > run.length() - offset) {
      throw createChecksumError();
    }
    return length;
  }

  private long readVarint(long fieldOffset) throws IOException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int index = (int) (offset - fieldOffset);
      readBytes(index, 1);
      value |= (buffer[index] & 0x7fL) << shift;
      if (buffer[index] >= 0) {
        return value;
      }
    }
    throw createChecksumError();
  }

  private void skipBytes(long byteCount) throws IOException {
    long endOffset = offset + byteCount;
    while (offset < endOffset) {
      readBytes(0, (int) Math.min(buffer.length, endOffset - offset));
    }
  }

  private void readBytes(int index, int length) throws IOException {
    if (input.readNBytes(buffer, index, length) < length) {
      throw createChecksumError();
    }
    itemChecksum.update(buffer, index, length);
    segmentChecksum.update(buffer, index, length);
    offset += length;
  }

  private IOException createChecksumError() {
    return new IOException("the checksum of run " + run.runId() + " is wrong");
  }
}
