package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.cluster.Subprocesses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the store files of local nodes from the page cache every second, so that a small store is
 * read from the disk like one that is far larger than memory. It needs GNU {@code dd}.
 */
public final class PageCacheEvictor implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PageCacheEvictor.class);

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> schedule;

  public PageCacheEvictor(List<Path> storeDirectories) {
    List<String> command = new ArrayList<>(List.of("find"));
    storeDirectories.forEach(directory -> command.add(directory.toString()));
    command.addAll(List.of("-ignore_readdir_race", "-name", "*.sst", "-size", "+1M", "-exec"));
    command.addAll(List.of("dd", "if={}", "iflag=nocache", "count=0", "status=none", ";"));
    schedule = executor.scheduleWithFixedDelay(() -> runCommand(command), 0, 1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    schedule.cancel(false);
    executor.close();
  }

  private static void runCommand(List<String> command) {
    try {
      Subprocesses.runCommand(new ProcessBuilder(command));
    } catch (IOException exception) {
      logger.error("Cannot evict the page cache", exception);
    }
  }
}
