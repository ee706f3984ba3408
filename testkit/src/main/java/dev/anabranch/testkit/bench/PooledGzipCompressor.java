package dev.anabranch.testkit.bench;

import com.google.common.io.LittleEndianDataOutputStream;
import io.grpc.Compressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/**
 * Writes the same bytes as gRPC's gzip codec, which allocates and frees 256 KiB of native memory
 * for each request. This one reuses its deflaters. Thread-safe.
 */
final class PooledGzipCompressor implements Compressor {
  /** The magic number, the method "deflate", no flags, no time and an unknown operating system. */
  private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};

  private final Deque<Deflater> idleDeflaters = new ConcurrentLinkedDeque<>();

  @Override
  public String getMessageEncoding() {
    return "gzip";
  }

  @Override
  public OutputStream compress(OutputStream output) {
    return new ByteArrayOutputStream() {
      @Override
      public void close() throws IOException {
        writeMember(toByteArray(), output);
      }
    };
  }

  private void writeMember(byte[] request, OutputStream output) throws IOException {
    Deflater deflater = idleDeflaters.poll();
    if (deflater == null) {
      deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, /* nowrap= */ true);
    }
    CRC32 checksum = new CRC32();
    checksum.update(request);
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    member.write(HEADER);
    try (var deflated = new DeflaterOutputStream(member, deflater)) {
      deflated.write(request);
    }
    deflater.reset();
    idleDeflaters.push(deflater);
    try (var trailer = new LittleEndianDataOutputStream(member)) {
      trailer.writeInt((int) checksum.getValue());
      trailer.writeInt(request.length);
    }
    member.writeTo(output);
  }
}
