package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a file system without direct writes, these tests cover the fallback. */
final class FileLogOutputTest {
  private static final String FILE_NAME = "segment";

  private final Random random = new Random(1);
  private final ByteArrayOutputStream expectedBytes = new ByteArrayOutputStream();
  @TempDir private Path directory;

  @BeforeEach
  void writeHeader() throws IOException {
    expectedBytes.writeBytes(new byte[] {1, 2, 3});
    Files.write(directory.resolve(FILE_NAME), expectedBytes.toByteArray());
  }

  @Test
  void keepsEarlierBytesForEveryAlignmentAndSize() throws IOException {
    try (LogOutput output = openOutput()) {
      for (int byteCount : new int[] {1, 4092, 4096, 4097, 4095, 5, 1 << 20, 3_000_001, 7}) {
        appendRandomBytes(output, byteCount);
        assertFileContent();
      }
    }
  }

  @Test
  void overwritesItsZeroFillAndContinuesAfterReopening() throws IOException {
    for (int openCount = 0; openCount < 3; openCount++) {
      try (LogOutput output = openOutput()) {
        for (int index = 0; index < 20; index++) {
          appendRandomBytes(output, 1 + random.nextInt(6_000));
          if (random.nextBoolean()) {
            output.write(expectedBytes.size(), ByteBuffer.allocate(10_000));
          }
        }
      }
      assertFileContent();
    }
  }

  private LogOutput openOutput() throws IOException {
    return new FileDisk(directory).openLogOutput(FILE_NAME);
  }

  private void appendRandomBytes(LogOutput output, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    output.write(expectedBytes.size(), ByteBuffer.wrap(bytes));
    output.sync();
    expectedBytes.writeBytes(bytes);
  }

  private void assertFileContent() throws IOException {
    byte[] content = Files.readAllBytes(directory.resolve(FILE_NAME));
    assertThat(content.length).isGreaterThanOrEqualTo(expectedBytes.size());
    assertThat(Arrays.mismatch(content, Arrays.copyOf(expectedBytes.toByteArray(), content.length)))
        .isEqualTo(-1);
  }
}
