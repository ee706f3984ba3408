package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.cluster.storage.BlockReader.BlockRead;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A scratch file of checksummed values that grow at their end. It is never synced, and only the
 * holder of a {@link Slot} can read a value, so nothing outlives the process. It bypasses the page
 * cache, which would write its scattered pages in bursts that delay the log's syncs.
 *
 * <p>One thread allocates and frees slots. The blocking methods run on any thread, with one write
 * at a time. A write that is torn or lost fails the checksum, which covers the slot's generation.
 */
public final class SlotFile {
  private static final int LENGTH_BITS = 20;
  private static final int GENERATION_BITS = 16;
  private static final int MAX_PAGE_COUNT = 1 << (Long.SIZE - 1 - LENGTH_BITS - GENERATION_BITS);
  private static final int PAGE_BYTES = DirectChannels.BLOCK_BYTES;

  private static final byte[] ZEROS = new byte[PAGE_BYTES];
  private static final int REUSED_PAGE_COUNT = 32;
  private static final ThreadLocal<ByteBuffer> REUSED_BUFFER =
      ThreadLocal.withInitial(() -> DirectChannels.allocateBlocks(REUSED_PAGE_COUNT));

  public static final int MAX_VALUE_BYTES = (1 << LENGTH_BITS) - Integer.BYTES;

  private final Disk disk;
  private final String path;
  private final AtomicLong availableBytes;
  private final Map<Integer, IntArrayList> freeSlotsByPageCount = new HashMap<>();
  private int pageCount;
  private int usedPageCount;
  private char nextGeneration;

  private volatile @Nullable DiskFile file;
  private boolean isDeleted;

  /** The location of one version of a value. */
  public record Slot(int firstPage, int length, char generation) {
    public static Slot decode(long bits) {
      return new Slot(
          (int) (bits >>> (LENGTH_BITS + GENERATION_BITS)),
          (int) (bits >>> GENERATION_BITS) & ((1 << LENGTH_BITS) - 1),
          (char) bits);
    }

    /** The result is not negative. */
    public long encode() {
      return ((long) firstPage << LENGTH_BITS | length) << GENERATION_BITS | generation;
    }

    private long getPosition() {
      return (long) firstPage * PAGE_BYTES;
    }
  }

  /** The pages of {@code slot} already hold the first {@code unchangedBytes} of {@code value}. */
  public record ValueWrite(Slot slot, ByteString value, int unchangedBytes) {}

  /** The file grows only by what it can subtract from {@code availableBytes}. */
  public SlotFile(Disk disk, String path, AtomicLong availableBytes) {
    this.disk = disk;
    this.path = path;
    this.availableBytes = availableBytes;
  }

  /** Frees {@code previous}, and reuses its pages if they fit. Returns null if the file is full. */
  public @Nullable Slot allocateSlot(int length, @Nullable Slot previous) {
    checkArgument(length <= MAX_VALUE_BYTES, "length %s exceeds %s", length, MAX_VALUE_BYTES);
    if (previous != null) {
      freeSlot(previous);
    }
    int slotPageCount = countPages(length);
    IntArrayList freeSlots = getFreeSlots(slotPageCount);
    if (freeSlots.isEmpty() && !appendFreeSlot(slotPageCount)) {
      return null;
    }
    usedPageCount += slotPageCount;
    return new Slot(freeSlots.popInt(), length, nextGeneration++);
  }

  public void freeSlot(Slot slot) {
    int slotPageCount = countPages(slot.length);
    getFreeSlots(slotPageCount).pushInt(slot.firstPage);
    usedPageCount -= slotPageCount;
  }

  public long getUsedBytes() {
    return (long) usedPageCount * PAGE_BYTES;
  }

  public long getFileBytes() {
    return (long) pageCount * PAGE_BYTES;
  }

  /** Blocks. Writes to one slot take effect in order. */
  public synchronized void writeValues(List<ValueWrite> writes, BlockBatch batch)
      throws IOException {
    if (isDeleted) {
      return;
    }
    DiskFile target = file != null ? file : disk.openUncachedFile(path);
    file = target;
    // Two slots are either equal or disjoint.
    IntHashSet batchedFirstPages = new IntHashSet();
    for (ValueWrite write : writes) {
      Slot slot = write.slot;
      if (batchedFirstPages.contains(slot.firstPage)) {
        batch.flushBlocks();
        batchedFirstPages.clear();
      }
      batchedFirstPages.add(slot.firstPage);
      int offset = write.unchangedBytes - write.unchangedBytes % PAGE_BYTES;
      ByteBuffer buffer =
          batch.addBlocks(target, slot.getPosition() + offset, countStoredBytes(slot) - offset);
      write.value.substring(offset).copyTo(buffer);
      buffer.putInt(Checksums.computeCrc32c(write.value) + slot.generation);
      // The buffer can hold a part of another value.
      buffer.put(ZEROS, 0, buffer.remaining());
    }
    batch.flushBlocks();
  }

  /** Blocks for one read. */
  public ByteString readValue(Slot slot) throws IOException {
    ByteBuffer buffer = getBuffer(countStoredBytes(slot));
    DiskFile source = file;
    if (source != null && source.read(slot.getPosition(), buffer) == buffer.limit()) {
      ByteString value = decodeValue(slot, buffer);
      if (value != null) {
        return value;
      }
    }
    throw new IOException(path + " has no valid value at position " + slot.getPosition());
  }

  /**
   * Returns the read of {@code slot} into {@code blocks}, or null if the file has no content. It
   * passes only a valid value to {@code listener}.
   */
  @Nullable BlockRead createRead(Slot slot, ByteBuffer blocks, Consumer<ByteString> listener) {
    DiskFile source = file;
    Runnable decoder =
        () -> {
          ByteString value = decodeValue(slot, blocks);
          if (value != null) {
            listener.accept(value);
          }
        };
    return source == null ? null : new BlockRead(source, slot.getPosition(), blocks, decoder);
  }

  private static @Nullable ByteString decodeValue(Slot slot, ByteBuffer pages) {
    byte[] value = new byte[slot.length];
    pages.get(0, value);
    int checksum = Checksums.computeCrc32c(value, 0, value.length) + slot.generation;
    return pages.getInt(slot.length) == checksum ? UnsafeByteOperations.unsafeWrap(value) : null;
  }

  /** Blocks. No slot may be allocated afterwards. Running reads can fail. */
  public synchronized void deleteFile() throws IOException {
    if (isDeleted) {
      return;
    }
    isDeleted = true;
    DiskFile openFile = file;
    if (openFile != null) {
      openFile.close();
      disk.deleteFile(path);
    }
    availableBytes.addAndGet(getFileBytes());
  }

  private boolean appendFreeSlot(int slotPageCount) {
    long slotBytes = (long) slotPageCount * PAGE_BYTES;
    if (pageCount + slotPageCount > MAX_PAGE_COUNT
        || availableBytes.getAndUpdate(bytes -> bytes < slotBytes ? bytes : bytes - slotBytes)
            < slotBytes) {
      return false;
    }
    getFreeSlots(slotPageCount).pushInt(pageCount);
    pageCount += slotPageCount;
    return true;
  }

  private IntArrayList getFreeSlots(int slotPageCount) {
    return freeSlotsByPageCount.computeIfAbsent(slotPageCount, _ -> new IntArrayList());
  }

  /** Slots have 1, 2, 3, 4, 6, 8, 12, 16, ... pages, so a growing value moves rarely. */
  private static int countPages(int length) {
    int minPageCount = Math.ceilDiv(length + Integer.BYTES, PAGE_BYTES);
    int granularity = Math.max(1, Integer.highestOneBit(minPageCount) / 2);
    return Math.ceilDiv(minPageCount, granularity) * granularity;
  }

  static int countStoredBytes(Slot slot) {
    return Math.ceilDiv(slot.length + Integer.BYTES, PAGE_BYTES) * PAGE_BYTES;
  }

  private static ByteBuffer getBuffer(int byteCount) {
    return byteCount <= REUSED_PAGE_COUNT * PAGE_BYTES
        ? REUSED_BUFFER.get().clear().limit(byteCount)
        : ByteBuffer.allocate(byteCount);
  }
}
