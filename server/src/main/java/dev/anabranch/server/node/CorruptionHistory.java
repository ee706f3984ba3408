package dev.anabranch.server.node;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent times at which a node has found corrupt data, one per line of a file in its data
 * directory, so that a new disk has none. If that file fails, only this process's times count.
 */
public final class CorruptionHistory {
  public static final String FILE_NAME = "corruptions";
  static final Duration WINDOW = Duration.ofDays(1);

  private static final Logger LOG = LoggerFactory.getLogger(CorruptionHistory.class);

  private final Path file;
  private @Nullable List<Long> timesMillis;

  CorruptionHistory(Path dataDirectory) {
    file = dataDirectory.resolve(FILE_NAME);
  }

  /**
   * Returns the number of corruptions within {@link #WINDOW} of {@code nowMillis}, with this one.
   */
  synchronized int recordCorruption(long nowMillis) {
    List<Long> times = timesMillis == null ? new ArrayList<>(readTimes()) : timesMillis;
    timesMillis = times;
    times.removeIf(millis -> Math.abs(nowMillis - millis) > WINDOW.toMillis());
    times.add(nowMillis);
    try {
      Files.write(
          file,
          times.stream().map(String::valueOf).toList(),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
    } catch (IOException failure) {
      LOG.warn("Cannot write {}", file, failure);
    }
    return times.size();
  }

  private List<Long> readTimes() {
    try {
      return Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
          .<Long>mapMulti(
              (line, consumer) -> Optional.ofNullable(Longs.tryParse(line)).ifPresent(consumer))
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException failure) {
      LOG.warn("Cannot read {}", file, failure);
      return List.of();
    }
  }
}
