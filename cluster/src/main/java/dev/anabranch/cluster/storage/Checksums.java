package dev.anabranch.cluster.storage;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of log records, segment headers and value files. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Reads the arrays of {@code bytes} in place. {@link CRC32C} would copy a read-only buffer. */
  static int computeCrc32c(ByteString bytes) throws IOException {
    var output = new ChecksumOutput();
    UnsafeByteOperations.unsafeWriteTo(bytes, output);
    return (int) output.checksum.getValue();
  }

  private static final class ChecksumOutput extends ByteOutput {
    private final CRC32C checksum = new CRC32C();

    @Override
    public void write(byte value) {
      checksum.update(value);
    }

    @Override
    public void write(byte[] value, int offset, int length) {
      checksum.update(value, offset, length);
    }

    @Override
    public void write(ByteBuffer value) {
      checksum.update(value);
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      write(value, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer value) {
      write(value);
    }
  }
}
