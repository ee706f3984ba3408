package dev.anabranch.server.api.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GzipDecompressorTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 700, 65_536, 65_537, 1_000_000})
  void restoresRequestOfAnySize(int byteCount) throws IOException {
    byte[] request = createRequest(byteCount);

    assertThat(decompress(compress(request)).readAllBytes()).isEqualTo(request);
  }

  @Test
  void restoresConcatenatedMembers() throws IOException {
    byte[] part = createRequest(100);

    assertThat(decompress(Bytes.concat(compress(part), compress(part))).readAllBytes())
        .isEqualTo(Bytes.concat(part, part));
  }

  @Test
  void agreesWithTheJdkOnEveryFlippedBitAndTruncation() throws Exception {
    byte[] compressed = compress(createRequest(200));
    for (int bitIndex = 0; bitIndex < compressed.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = compressed.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      assertSameOutcome(damaged);
    }
    for (int length = 0; length < compressed.length; length++) {
      assertSameOutcome(Arrays.copyOf(compressed, length));
    }
  }

  @Test
  void leavesARequestThatUnderstatesItsSizeCompressed() throws IOException {
    byte[] compressed = Bytes.concat(compress(new byte[1_000_000]), compress(new byte[0]));

    assertThat(RequestFrame.createFrame(compressed, /* isCompressed= */ true))
        .isEqualTo(new RequestFrame(ByteString.copyFrom(compressed), /* isCompressed= */ true));
  }

  @Test
  void stopsInflatingAtTheRequestLimit() throws IOException {
    byte[] member = compress(new byte[2 * RequestFrame.MAX_REQUEST_BYTES]);
    // Only a reader that reaches the end of the member finds its checksum wrong.
    member[member.length - 2 * Integer.BYTES] ^= 1;

    RequestFrame frame = RequestFrame.createFrame(member, /* isCompressed= */ true);

    assertThatThrownBy(() -> frame.inflateBytes(RequestFrame.MAX_REQUEST_BYTES))
        .hasMessageContaining("larger than max (8388608 vs. 4194304)");
  }

  private static void assertSameOutcome(byte[] compressed) throws Exception {
    assertThat(describeOutcome(() -> decompress(compressed)))
        .isEqualTo(
            describeOutcome(() -> new GZIPInputStream(new ByteArrayInputStream(compressed))));
  }

  private static String describeOutcome(Callable<InputStream> opener) throws Exception {
    try (InputStream stream = opener.call()) {
      return HexFormat.of().formatHex(stream.readAllBytes());
    } catch (IOException failure) {
      return failure.toString();
    }
  }

  private static InputStream decompress(byte[] compressed) throws IOException {
    return RequestFrame.createFrame(compressed, /* isCompressed= */ true)
        .inflateBytes(RequestFrame.MAX_REQUEST_BYTES)
        .newInput();
  }

  private static byte[] createRequest(int byteCount) {
    Random random = new Random(byteCount);
    byte[] request = new byte[byteCount];
    for (int index = 0; index < byteCount; index++) {
      request[index] = (byte) random.nextInt(16);
    }
    return request;
  }

  private static byte[] compress(byte[] request) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(request);
    }
    return compressed.toByteArray();
  }
}
