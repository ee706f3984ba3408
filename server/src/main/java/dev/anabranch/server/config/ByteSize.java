package dev.anabranch.server.config;

import com.google.common.collect.ImmutableMap;

/** An amount of memory or disk space. */
public record ByteSize(long bytes) {
  private static final QuantityFormat FORMAT =
      new QuantityFormat(
          "a size with a unit (B, kB, MB, GB, TB, KiB, MiB, GiB, TiB), such as 256MiB",
          ImmutableMap.<String, Long>builder()
              .put("TiB", 1L << 40)
              .put("GiB", 1L << 30)
              .put("MiB", 1L << 20)
              .put("KiB", 1L << 10)
              .put("B", 1L)
              .put("kB", 1_000L)
              .put("MB", 1_000_000L)
              .put("GB", 1_000_000_000L)
              .put("TB", 1_000_000_000_000L)
              .buildOrThrow());

  /** Parses text such as {@code 256MiB} or {@code 1.5 GB}. */
  public static ByteSize parseSize(String text) {
    return new ByteSize(FORMAT.parseQuantity(text));
  }

  @Override
  public String toString() {
    return FORMAT.formatQuantity(bytes);
  }
}
