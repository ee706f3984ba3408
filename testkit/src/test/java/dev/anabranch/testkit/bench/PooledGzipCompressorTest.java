package dev.anabranch.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Codec;
import io.grpc.Compressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PooledGzipCompressorTest {
  @Test
  void writesTheSameBytesAsTheCodecOfGrpc() throws IOException {
    Compressor compressor = new PooledGzipCompressor();
    for (int byteCount : new int[] {0, 1, 90, 700, 200_000, 700, 90}) {
      byte[] request = new byte[byteCount];
      new SplittableRandom(byteCount).nextBytes(request);
      Arrays.fill(request, 0, byteCount / 2, (byte) 'a');

      assertThat(compressRequest(compressor, request))
          .isEqualTo(compressRequest(new Codec.Gzip(), request));
    }
  }

  private static byte[] compressRequest(Compressor compressor, byte[] request) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = compressor.compress(compressed)) {
      output.write(request);
    }
    return compressed.toByteArray();
  }
}
