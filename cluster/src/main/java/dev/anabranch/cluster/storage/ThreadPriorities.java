package dev.anabranch.cluster.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.anabranch.cluster.storage.LinuxCalls.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the threads that serve requests preempt those that compute in bursts. It needs no privilege.
 * See journal/stalls.md.
 *
 * <p>A batch thread keeps a third of the normal weight: it gets a quarter of a core beside one busy
 * thread, and a seventh beside two. With less, it could starve while it holds a lock of RocksDB or
 * of the allocator. Compactions need more at saturation, so only {@link CompactionPacer} slows
 * them.
 */
public final class ThreadPriorities {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);

  /** As Linux truncates them. None starts a thread for requests, which would inherit the policy. */
  private static final Set<String> BATCH_THREAD_NAMES =
      Set.of("rocksdb:high", "store-writer", "C2 CompilerThre");

  private static final int NICE_INCREMENT = 5;
  private static final int MAX_NICE = 19;

  /** From Linux 6.12 on, a waking thread preempts one with a longer slice. Its own is 3 ms. */
  private static final Duration BATCH_SLICE = Duration.ofMillis(8);

  // struct sched_attr of linux/sched/types.h
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long NICE_OFFSET = 16;
  private static final long RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;

  private ThreadPriorities() {}

  /** Call it once the store is open. It changes only threads that have the default policy. */
  public static void lowerBatchThreads() {
    if (!LinuxCalls.isSupported()) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      threads.forEach(ThreadPriorities::lowerIfBatchThread);
    } catch (IOException exception) {
      LOGGER.info("Compactions keep the normal priority: {}", exception.toString());
    }
  }

  private static void lowerIfBatchThread(Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      if (!BATCH_THREAD_NAMES.contains(Files.readString(directory.resolve("comm")).strip())) {
        return;
      }
      long threadId = Long.parseLong(directory.getFileName().toString());
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      LinuxCalls.invokeCall(
          SystemCall.SCHED_GETATTR, threadId, attributes.address(), ATTRIBUTE_BYTES);
      if (attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        int niceValue = attributes.get(JAVA_INT, NICE_OFFSET) + NICE_INCREMENT;
        attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_BATCH);
        attributes.set(JAVA_INT, NICE_OFFSET, Math.min(MAX_NICE, niceValue));
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, BATCH_SLICE.toNanos());
        LinuxCalls.invokeCall(SystemCall.SCHED_SETATTR, threadId, attributes.address());
      }
    } catch (IOException exception) {
      // The thread has exited, or a sandbox refuses the call.
      LOGGER.debug("The thread {} keeps its priority", directory, exception);
    }
  }
}
