package dev.anabranch.server.node;

import dev.anabranch.server.config.ConfigException;

/** One operation at the size limits needs hundreds of MiB, which no smaller budget can change. */
public final class HeapRequirement {
  /** With {@code -Xmx1g}, some collectors report a maximum that lacks a survivor space. */
  private static final long MIN_HEAP_BYTES = 896L << 20;

  private HeapRequirement() {}

  /** Throws {@link ConfigException} if {@code heapBytes} is too small. */
  public static void checkHeap(long heapBytes) {
    if (heapBytes < MIN_HEAP_BYTES) {
      throw new ConfigException(
          "the maximum heap is %d MiB, and calls at the size limits need 1 GiB. Add -Xmx1g or more to ANABRANCH_JAVA_OPTS"
              .formatted(heapBytes >> 20));
    }
  }
}
