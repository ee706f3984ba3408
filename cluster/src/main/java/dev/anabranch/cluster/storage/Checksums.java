package dev.anabranch.cluster.storage;

import java.util.zip.CRC32C;

/** The checksum of log records, segment headers and value files. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
