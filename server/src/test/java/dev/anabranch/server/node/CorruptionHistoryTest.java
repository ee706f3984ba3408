package dev.anabranch.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CorruptionHistoryTest {
  private static final long WINDOW_MILLIS = CorruptionHistory.WINDOW.toMillis();

  @TempDir private Path directory;

  @Test
  void countsCorruptionsOfEarlierProcessesWithinTheWindow() {
    assertThat(new CorruptionHistory(directory).recordCorruption(0)).isEqualTo(1);
    assertThat(new CorruptionHistory(directory).recordCorruption(WINDOW_MILLIS)).isEqualTo(2);
    assertThat(new CorruptionHistory(directory).recordCorruption(WINDOW_MILLIS + 1)).isEqualTo(2);
  }

  @Test
  void ignoresCorruptLines() throws IOException {
    Files.write(directory.resolve(CorruptionHistory.FILE_NAME), new byte[] {'1', '\n', -1, '2'});

    assertThat(new CorruptionHistory(directory).recordCorruption(2)).isEqualTo(2);
  }

  @Test
  void countsInMemoryIfTheFileIsUnusable() throws IOException {
    Files.createDirectory(directory.resolve(CorruptionHistory.FILE_NAME));
    var history = new CorruptionHistory(directory);

    assertThat(history.recordCorruption(1)).isEqualTo(1);
    assertThat(history.recordCorruption(2)).isEqualTo(2);
  }
}
