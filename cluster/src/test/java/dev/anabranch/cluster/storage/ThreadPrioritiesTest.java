package dev.anabranch.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ThreadPrioritiesTest {
  private static final int SCHED_BATCH = 3;

  /** The fields 19 and 41 of proc_pid_stat(5), counted from the field after the name. */
  private static final int NICE_INDEX = 16;

  private static final int POLICY_INDEX = 38;

  private record Priority(int policy, int niceValue) {}

  @Test
  void lowersFlushesOnceAndLeavesCompactions(@TempDir Path directory) throws IOException {
    assumeTrue(LinuxCalls.isSupported());
    Priority normal = parsePriority(Files.readString(Path.of("/proc/thread-self/stat")));
    assumeTrue(normal.policy() == 0);
    RocksStore.open(directory, 8 << 20).close();

    ThreadPriorities.lowerBatchThreads();
    ThreadPriorities.lowerBatchThreads();

    var expected = new Priority(SCHED_BATCH, Math.min(19, normal.niceValue() + 5));
    assertThat(readPrioritiesByName())
        .containsEntry("rocksdb:low", normal)
        .containsEntry("rocksdb:high", expected)
        .containsEntry("VM Thread", normal);
  }

  private static Map<String, Priority> readPrioritiesByName() throws IOException {
    Map<String, Priority> priorities = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          String line = Files.readString(thread.resolve("stat"));
          String name = line.substring(line.indexOf('(') + 1, line.lastIndexOf(')'));
          priorities.put(name, parsePriority(line));
        } catch (IOException _) {
          // The thread has exited.
        }
      }
    }
    return priorities;
  }

  private static Priority parsePriority(String line) {
    List<String> fields = Splitter.on(' ').splitToList(line.substring(line.lastIndexOf(')') + 2));
    return new Priority(
        Integer.parseInt(fields.get(POLICY_INDEX)), Integer.parseInt(fields.get(NICE_INDEX)));
  }
}
