package dev.anabranch.server.partition.context;

/**
 * How transitions move to history blocks. Tests choose small values.
 *
 * @param minBytes the size of a workflow's new transitions at which they are packed
 * @param maxBlockPageCount a power of two up to 16
 */
public record PackingOptions(int minBytes, int maxBlockPageCount) {
  /**
   * Packs only after 2 GiB, which is in effect never. At 32 KiB, RocksDB holds a seventh of the
   * bytes of long histories, but a cold step costs 25% more CPU. Use that where compactions of long
   * histories saturate the disk. See journal/history-blocks.md.
   */
  public static final PackingOptions DEFAULTS = new PackingOptions(Integer.MAX_VALUE, 16);
}
