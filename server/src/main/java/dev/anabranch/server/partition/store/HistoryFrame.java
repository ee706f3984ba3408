package dev.anabranch.server.partition.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.anabranch.cluster.pages.CorruptPagesException;
import dev.anabranch.cluster.pages.PageCandidates;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Transitions of one workflow that were compressed together, as a part of a block's bytes. The
 * layout is in docs/internals/storage.md. Confined to one thread.
 */
public final class HistoryFrame {
  /** What a frame adds to each transition before compression: its ID and its length. */
  public static final int RECORD_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final int LENGTH_OFFSET = Integer.BYTES;
  private static final int CONTENT_LENGTH_OFFSET = 2 * Integer.BYTES;
  private static final int LAST_ID_OFFSET = 3 * Integer.BYTES;
  private static final int HEADER_BYTES = LAST_ID_OFFSET + 2 * Long.BYTES;
  private static final int COMPRESSION_LEVEL = 1;

  // Creating a context costs as much as decompressing a frame.
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private final byte[] pages;
  private final ByteBuffer block;
  private final int offset;
  private final TransitionId lastId;

  private HistoryFrame(byte[] pages, int offset) {
    this.pages = pages;
    this.block = ByteBuffer.wrap(pages);
    this.offset = offset;
    this.lastId =
        TransitionIds.createId(
            block.getLong(offset + LAST_ID_OFFSET),
            block.getLong(offset + LAST_ID_OFFSET + Long.BYTES));
  }

  /** {@code transitions} must not be empty, and must ascend. */
  public static byte[] encodeFrame(WorkflowKey key, List<TransitionRow> transitions) {
    ByteBuffer content =
        ByteBuffer.allocate(
            transitions.stream().mapToInt(row -> RECORD_HEADER_BYTES + row.length()).sum());
    for (TransitionRow row : transitions) {
      content.putLong(row.failoverVersion()).putLong(row.originSequence()).putInt(row.length());
      content.put(row.bytes(), row.offset(), row.length());
    }
    byte[] compressed = COMPRESSOR.get().compress(content.array());
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + compressed.length);
    frame.position(LENGTH_OFFSET).putInt(frame.capacity()).putInt(content.capacity());
    frame.putLong(transitions.getLast().failoverVersion());
    frame.putLong(transitions.getLast().originSequence()).put(compressed);
    byte[] keyBytes = WorkflowRows.getHeadKey(key);
    return frame.putInt(0, computeChecksum(keyBytes, frame.array(), 0, frame.capacity())).array();
  }

  /** Returns the frames of {@code location}, whose used pages are {@code pages}, in order. */
  static List<HistoryFrame> splitFrames(WorkflowKey key, HistoryBlock location, byte[] pages) {
    List<HistoryFrame> frames = findFrames(key, location, pages);
    if (frames == null) {
      throw new CorruptPagesException(
          new PageCandidates(
              location.getFirstPageIndex(), pages, other -> hasValidFrames(key, location, other)));
    }
    return frames;
  }

  /** Returns whether {@code pages} are the used pages of {@code location}. */
  public static boolean hasValidFrames(WorkflowKey key, HistoryBlock location, byte[] pages) {
    return findFrames(key, location, pages) != null;
  }

  /** Returns null if a frame is invalid. */
  private static @Nullable List<HistoryFrame> findFrames(
      WorkflowKey key, HistoryBlock location, byte[] pages) {
    int byteCount = location.getByteCount();
    List<HistoryFrame> frames = new ArrayList<>();
    ByteBuffer block = ByteBuffer.wrap(pages);
    byte[] keyBytes = WorkflowRows.getHeadKey(key);
    for (int offset = 0; offset < byteCount; ) {
      int length = byteCount - offset > HEADER_BYTES ? block.getInt(offset + LENGTH_OFFSET) : 0;
      if (length <= HEADER_BYTES
          || length > byteCount - offset
          || block.getInt(offset) != computeChecksum(keyBytes, pages, offset, length)) {
        return null;
      }
      frames.add(new HistoryFrame(pages, offset));
      offset += length;
    }
    return frames;
  }

  TransitionId getLastId() {
    return lastId;
  }

  List<TransitionRow> decodeTransitions() {
    byte[] bytes = new byte[block.getInt(offset + CONTENT_LENGTH_OFFSET)];
    int compressedLength = block.getInt(offset + LENGTH_OFFSET) - HEADER_BYTES;
    DECOMPRESSOR
        .get()
        .decompressByteArray(
            bytes, 0, bytes.length, pages, offset + HEADER_BYTES, compressedLength);
    List<TransitionRow> transitions = new ArrayList<>();
    for (ByteBuffer content = ByteBuffer.wrap(bytes); content.hasRemaining(); ) {
      long failoverVersion = content.getLong();
      long originSequence = content.getLong();
      int length = content.getInt();
      transitions.add(
          new TransitionRow(failoverVersion, originSequence, bytes, content.position(), length));
      content.position(content.position() + length);
    }
    return transitions;
  }

  /** Covers the workflow's key, so that no workflow can read the pages of another. */
  private static int computeChecksum(byte[] keyBytes, byte[] frame, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(keyBytes);
    checksum.update(frame, offset + LENGTH_OFFSET, length - LENGTH_OFFSET);
    return (int) checksum.getValue();
  }
}
