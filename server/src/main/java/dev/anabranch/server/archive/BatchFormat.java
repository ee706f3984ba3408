package dev.anabranch.server.archive;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.anabranch.server.objectstore.ByteSources;
import io.temporal.api.export.v1.ExportedExecutions;
import io.temporal.api.export.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * The bytes of a batch: a serialized {@link ExportedExecutions} with additional fields, which other
 * parsers ignore. One object holds the manifest and the runs, so one conditional write commits
 * both.
 *
 * <pre>
 * field 1001, fixed64   the length of field 1000 with its tag, and its CRC32C in the upper half
 * field 1000, bytes     the manifest in JSON
 * field 1, repeated     an item: field 1 is the history, and field 1000 the run's description
 * field 1002, repeated  zeros in place of removed items that precede another
 * </pre>
 */
final class BatchFormat {
  static final int HEADER_BYTES = 10;

  private static final int MANIFEST_FIELD = 1000;
  private static final int HEADER_FIELD = 1001;
  private static final int PADDING_FIELD = 1002;
  private static final int DESCRIPTION_FIELD = 1000;

  /** A tag of two bytes, and a length that is padded to five. */
  private static final int FIELD_PREFIX_BYTES = 7;

  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private BatchFormat() {}

  /** The size of {@code history} must be known, and so is that of the result. */
  static ByteSource encodeItem(DescribeWorkflowExecutionResponse description, ByteSource history) {
    return encodeField(
        ExportedExecutions.WORKFLOWS_FIELD_NUMBER,
        ByteSource.concat(
            encodeField(WorkflowExecution.HISTORY_FIELD_NUMBER, history),
            encodeField(DESCRIPTION_FIELD, ByteSource.wrap(description.toByteArray()))));
  }

  /** Returns the bytes before the items. The JSON is padded with spaces to {@code minJsonBytes}. */
  static ByteString encodeManifest(Manifest manifest, int minJsonBytes) {
    byte[] json;
    try {
      json = JSON.writeValueAsBytes(manifest);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    byte[] paddedJson = Arrays.copyOf(json, Math.max(json.length, minJsonBytes));
    Arrays.fill(paddedJson, json.length, paddedJson.length, (byte) ' ');
    ByteString field =
        encodePaddedPrefix(MANIFEST_FIELD, paddedJson.length)
            .concat(UnsafeByteOperations.unsafeWrap(paddedJson));
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    putVarint(header, HEADER_FIELD << 3 | WireFormat.WIRETYPE_FIXED64, 2);
    header.putInt(field.size()).putInt(computeChecksum(field));
    return ByteString.copyFrom(header.array()).concat(field);
  }

  /** Returns the offset of the first item, given the first bytes of a batch. */
  static int readManifestEnd(ByteString start) throws IOException {
    CodedInputStream input = start.newCodedInput();
    int length =
        WireFormat.getTagFieldNumber(input.readTag()) == HEADER_FIELD ? input.readFixed32() : 0;
    if (length < FIELD_PREFIX_BYTES || length > Integer.MAX_VALUE - HEADER_BYTES) {
      throw new IOException("it does not start with a manifest");
    }
    return HEADER_BYTES + length;
  }

  static Manifest decodeManifest(ByteString start) throws IOException {
    int end = readManifestEnd(start);
    if (start.size() < end) {
      throw new IOException("it ends within its manifest");
    }
    ByteString field = start.substring(HEADER_BYTES, end);
    int checksum = start.substring(HEADER_BYTES - Integer.BYTES).newCodedInput().readFixed32();
    requireChecksum(field, checksum, "its manifest");
    Manifest manifest =
        JSON.readValue(field.substring(FIELD_PREFIX_BYTES).newInput(), Manifest.class);
    if (manifest.formatVersion() != Manifest.FORMAT_VERSION) {
      throw new IOException("it has the unknown format version " + manifest.formatVersion());
    }
    return manifest;
  }

  /**
   * Returns {@code batch} without the runs {@code runIds}. The other items keep their offsets, for
   * current readers. {@code itemReader} returns the items' bytes in a range of offsets.
   */
  static ByteSource removeRuns(
      BatchLog.Batch batch, Set<String> runIds, Function<Range<Long>, ByteSource> itemReader) {
    Manifest manifest = batch.manifest().removeRuns(runIds);
    RangeSet<Long> keptRanges = TreeRangeSet.create();
    manifest
        .runs()
        .forEach(
            run -> keptRanges.add(Range.closedOpen(run.offset(), run.offset() + run.length())));
    List<ByteSource> parts = new ArrayList<>();
    int jsonBytes = batch.itemsOffset() - HEADER_BYTES - FIELD_PREFIX_BYTES;
    parts.add(ByteSources.wrapBytes(encodeManifest(manifest, jsonBytes)));
    long offset = 0;
    for (Range<Long> range : keptRanges.asRanges()) {
      if (range.lowerEndpoint() > offset) {
        long zeroCount = range.lowerEndpoint() - offset - FIELD_PREFIX_BYTES;
        parts.add(ByteSources.wrapBytes(encodePaddedPrefix(PADDING_FIELD, zeroCount)));
        parts.add(
            ByteSources.createSource(
                zeroCount, (_, length) -> UnsafeByteOperations.unsafeWrap(new byte[length])));
      }
      parts.add(itemReader.apply(range));
      offset = range.upperEndpoint();
    }
    return ByteSource.concat(parts);
  }

  static int computeChecksum(ByteString bytes) {
    CRC32C checksum = new CRC32C();
    bytes.asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }

  static void requireChecksum(ByteString bytes, int expected, String subject) throws IOException {
    if (computeChecksum(bytes) != expected) {
      throw new IOException("the checksum of " + subject + " is wrong");
    }
  }

  /** Returns the values of a message that has only length-delimited fields, without a copy. */
  static List<ByteString> readFields(ByteString message) throws IOException {
    List<ByteString> values = new ArrayList<>();
    CodedInputStream input = message.newCodedInput();
    while (input.readTag() != 0) {
      int length = input.readRawVarint32();
      int start = input.getTotalBytesRead();
      input.skipRawBytes(length);
      values.add(message.substring(start, start + length));
    }
    return values;
  }

  private static ByteSource encodeField(int fieldNumber, ByteSource value) {
    long length = value.sizeIfKnown().get();
    int tagBytes = CodedOutputStream.computeTagSize(fieldNumber);
    int lengthBytes = CodedOutputStream.computeUInt64SizeNoTag(length);
    return ByteSource.concat(
        ByteSources.wrapBytes(encodePrefix(fieldNumber, tagBytes, length, lengthBytes)), value);
  }

  private static ByteString encodePaddedPrefix(int fieldNumber, long length) {
    return encodePrefix(fieldNumber, 2, length, FIELD_PREFIX_BYTES - 2);
  }

  private static ByteString encodePrefix(
      int fieldNumber, int tagBytes, long length, int lengthBytes) {
    ByteBuffer prefix = ByteBuffer.allocate(tagBytes + lengthBytes);
    putVarint(prefix, fieldNumber << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED, tagBytes);
    putVarint(prefix, length, lengthBytes);
    return ByteString.copyFrom(prefix.array());
  }

  /** Unlike protobuf's encoder, it can use more bytes than {@code value} needs. */
  private static void putVarint(ByteBuffer buffer, long value, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      int continuation = index < byteCount - 1 ? 0x80 : 0;
      buffer.put((byte) (((value >>> (7 * index)) & 0x7f) | continuation));
    }
  }
}
