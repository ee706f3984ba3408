package dev.anabranch.cluster.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.anabranch.cluster.runtime.LinuxCalls.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * From Linux 6.12 on, a thread with a shorter time slice preempts others when it wakes. Its share
 * of the processors stays the same, so that needs no privilege. See journal/time-slices.md.
 */
final class TimeSlices {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimeSlices.class);

  // struct sched_attr of linux/sched/types.h
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long FLAGS_OFFSET = 8;
  private static final long RUNTIME_OFFSET = 24;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private TimeSlices() {}

  /** Applies to the calling thread only. Its policy and priority stay. */
  static void requestSlice(Duration slice) {
    if (!LinuxCalls.isSupported()) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      LinuxCalls.invokeCall(SystemCall.SCHED_GETATTR, 0, attributes.address(), ATTRIBUTE_BYTES);
      attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
      LinuxCalls.invokeCall(SystemCall.SCHED_SETATTR, 0, attributes.address());
    } catch (IOException exception) {
      LOGGER.debug("Keeping the default time slice: {}", exception.getMessage());
    }
  }
}
