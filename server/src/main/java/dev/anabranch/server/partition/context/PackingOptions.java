package dev.anabranch.server.partition.context;

/**
 * When and how transitions move to history blocks. Packing pays off only for a long history that is
 * stored for long, and slows all others. See journal/history-blocks.md. Tests choose small values.
 *
 * @param firstBytes the size of a workflow's transitions at which they are first packed
 * @param intervalBytes the size of its new transitions at which they are packed again
 * @param maxBlockPageCount a power of two up to 16
 * @param requiresWaitingRun whether packing is deferred until an open run waits
 */
public record PackingOptions(
    int firstBytes, int intervalBytes, int maxBlockPageCount, boolean requiresWaitingRun) {
  public static final PackingOptions DEFAULTS = new PackingOptions(128 << 10, 32 << 10, 16, true);

  /** Packs every workflow after each {@code intervalBytes}. */
  public PackingOptions(int intervalBytes, int maxBlockPageCount) {
    this(intervalBytes, intervalBytes, maxBlockPageCount, false);
  }
}
