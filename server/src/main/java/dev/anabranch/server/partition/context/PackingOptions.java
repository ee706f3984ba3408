package dev.anabranch.server.partition.context;

/**
 * How transitions move to history blocks. Tests choose small values.
 *
 * @param minBytes the size of a workflow's new transitions at which they are packed
 * @param maxBlockPageCount a power of two up to 16
 */
public record PackingOptions(int minBytes, int maxBlockPageCount) {
  public static final PackingOptions DEFAULTS = new PackingOptions(32 << 10, 16);
}
