package dev.anabranch.cluster.wal;

import dev.anabranch.cluster.storage.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The big-endian prefix of a record:
 *
 * <pre>payload length u32 | batch offset u32 | payload CRC32C u32 | header CRC32C u32</pre>
 *
 * <p>The header checksum also covers the record's position, so a misdirected write, or a record
 * embedded in a payload, is invalid.
 *
 * @param batchOffset the offset up to which the segment was synced before this record was written
 */
record RecordHeader(int payloadLength, int batchOffset, int payloadChecksum) {
  static final int BYTES = 16;
  static final int MAX_PAYLOAD_BYTES = 256 << 20;

  /** Returns the header at {@code index} of {@code buffer}, or null if it is invalid. */
  static @Nullable RecordHeader decode(ByteBuffer buffer, int index, long position) {
    if (buffer.limit() - index < BYTES) {
      return null;
    }
    int payloadLength = buffer.getInt(index);
    int batchOffset = buffer.getInt(index + Integer.BYTES);
    if (payloadLength < 0
        || payloadLength > MAX_PAYLOAD_BYTES
        || batchOffset < SegmentFormat.HEADER_BYTES
        || batchOffset > LogPosition.getOffset(position)) {
      return null;
    }
    var header =
        new RecordHeader(payloadLength, batchOffset, buffer.getInt(index + 2 * Integer.BYTES));
    int storedChecksum = buffer.getInt(index + 3 * Integer.BYTES);
    return storedChecksum == header.computeHeaderChecksum(position) ? header : null;
  }

  void encode(ByteBuffer buffer, long position) {
    buffer.putInt(payloadLength).putInt(batchOffset).putInt(payloadChecksum);
    buffer.putInt(computeHeaderChecksum(position));
  }

  boolean matchesPayload(ByteBuffer buffer, int index) {
    return buffer.limit() - index >= payloadLength
        && Checksums.computeCrc32c(buffer.array(), buffer.arrayOffset() + index, payloadLength)
            == payloadChecksum;
  }

  private int computeHeaderChecksum(long position) {
    ByteBuffer fields = ByteBuffer.allocate(Long.BYTES + 3 * Integer.BYTES);
    fields.putLong(position).putInt(payloadLength).putInt(batchOffset).putInt(payloadChecksum);
    return Checksums.computeCrc32c(fields.array(), 0, fields.position());
  }
}
