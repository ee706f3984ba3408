package dev.anabranch.simulator.environment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** The cached and the durable content of a sparse file. A sector is written atomically. */
final class FileContent {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZERO_SECTOR = new byte[SECTOR_BYTES];

  // Sector arrays are immutable, so copies of a file share them.
  private final Map<Long, byte[]> durableSectors = new HashMap<>();
  private final TreeMap<Long, byte[]> dirtySectors = new TreeMap<>();

  /** The unsynced versions that later writes have replaced, if the device can reorder writes. */
  private final TreeMap<Long, List<byte[]>> replacedSectors = new TreeMap<>();

  private final NavigableSet<Long> unreadableSectors = new TreeSet<>();
  private boolean reordersWrites;
  private long durableSize;
  private long size;

  void enableReordering() {
    reordersWrites = true;
  }

  long getSize() {
    return size;
  }

  int read(long position, ByteBuffer target) {
    int byteCount = Math.clamp(size - position, 0, target.remaining());
    long endPosition = position + byteCount;
    for (long cursor = position; cursor < endPosition; ) {
      int offset = (int) (cursor % SECTOR_BYTES);
      int length = (int) Math.min(SECTOR_BYTES - offset, endPosition - cursor);
      target.put(getSector(cursor / SECTOR_BYTES), offset, length);
      cursor += length;
    }
    return byteCount;
  }

  void write(long position, ByteBuffer source) {
    for (long cursor = position; source.hasRemaining(); ) {
      int offset = (int) (cursor % SECTOR_BYTES);
      int length = Math.min(SECTOR_BYTES - offset, source.remaining());
      byte[] sector = getSector(cursor / SECTOR_BYTES).clone();
      source.get(sector, offset, length);
      unreadableSectors.remove(cursor / SECTOR_BYTES);
      byte[] replaced =
          dirtySectors.put(
              cursor / SECTOR_BYTES, Arrays.equals(sector, ZERO_SECTOR) ? ZERO_SECTOR : sector);
      if (reordersWrites && replaced != null) {
        replacedSectors
            .computeIfAbsent(cursor / SECTOR_BYTES, _ -> new ArrayList<>())
            .add(replaced);
      }
      cursor += length;
      size = Math.max(size, cursor);
    }
  }

  void truncate(long newSize) {
    if (newSize < size) {
      write(newSize, ByteBuffer.allocate(Math.toIntExact(size - newSize)));
      size = newSize;
    }
  }

  void sync() {
    durableSectors.putAll(dirtySectors);
    dirtySectors.clear();
    replacedSectors.clear();
    durableSize = size;
  }

  /** Keeps none, a prefix, a random subset or all of the dirty sectors, and either size. */
  void loseUnsyncedWrites(RandomGenerator random) {
    replacedSectors.forEach(
        (sectorIndex, versions) -> {
          if (random.nextBoolean()) {
            dirtySectors.put(sectorIndex, versions.get(random.nextInt(versions.size())));
          }
        });
    if (random.nextBoolean()) {
      int keptCount = random.nextInt(dirtySectors.size() + 1);
      while (dirtySectors.size() > keptCount) {
        dirtySectors.pollLastEntry();
      }
    } else {
      double lossProbability = random.nextBoolean() ? 1 : 0.3;
      dirtySectors.values().removeIf(_ -> random.nextDouble() < lossProbability);
    }
    long recoveredSize = random.nextBoolean() ? size : durableSize;
    size = Math.max(size, durableSize);
    truncate(recoveredSize);
    sync();
  }

  /** Inverts one bit of the byte at {@code position}, in the cache and on the medium. */
  void flipBit(long position, int bitIndex) {
    long sectorIndex = position / SECTOR_BYTES;
    Map<Long, byte[]> sectors =
        dirtySectors.containsKey(sectorIndex) ? dirtySectors : durableSectors;
    byte[] sector = Arrays.copyOf(getSector(sectorIndex), SECTOR_BYTES);
    sector[(int) (position % SECTOR_BYTES)] ^= (byte) (1 << bitIndex);
    sectors.put(sectorIndex, sector);
  }

  /** Replaces the whole sectors from {@code position} on, in the cache and on the medium. */
  void replaceSectors(long position, byte[] bytes) {
    for (int offset = 0; offset < bytes.length; offset += SECTOR_BYTES) {
      long sectorIndex = (position + offset) / SECTOR_BYTES;
      (dirtySectors.containsKey(sectorIndex) ? dirtySectors : durableSectors)
          .put(sectorIndex, Arrays.copyOfRange(bytes, offset, offset + SECTOR_BYTES));
    }
  }

  /** Lasts until the sector of {@code position} is written. */
  void markUnreadable(long position) {
    unreadableSectors.add(position / SECTOR_BYTES);
  }

  boolean isReadable(long position, int byteCount) {
    Long sectorIndex = unreadableSectors.ceiling(position / SECTOR_BYTES);
    return sectorIndex == null || sectorIndex * SECTOR_BYTES >= position + byteCount;
  }

  /** Returns a durable copy of the cached content. */
  FileContent copyContent() {
    FileContent copy = new FileContent();
    copy.durableSectors.putAll(durableSectors);
    copy.durableSectors.putAll(dirtySectors);
    copy.size = size;
    copy.durableSize = size;
    return copy;
  }

  private byte[] getSector(long sectorIndex) {
    byte[] sector = dirtySectors.get(sectorIndex);
    return sector != null ? sector : durableSectors.getOrDefault(sectorIndex, ZERO_SECTOR);
  }
}
