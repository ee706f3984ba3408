package dev.anabranch.cluster.runtime;

import static com.google.common.base.Preconditions.checkState;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Reads {@code CLOCK_BOOTTIME}, for which the JDK has no method, on 64-bit Linux. */
final class LinuxBootClock {
  private static final int CLOCK_BOOTTIME = 7;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  @SuppressWarnings("restricted") // Every launcher passes --enable-native-access.
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
              Linker.Option.critical(/* allowHeapAccess= */ true));

  private LinuxBootClock() {}

  static long readNanos() {
    long[] secondsAndNanos = new long[2];
    int returnCode;
    try {
      returnCode =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(secondsAndNanos));
    } catch (Error error) {
      throw error;
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot call clock_gettime(CLOCK_BOOTTIME)", failure);
    }
    checkState(returnCode == 0, "clock_gettime(CLOCK_BOOTTIME) returned %s", returnCode);
    return secondsAndNanos[0] * NANOS_PER_SECOND + secondsAndNanos[1];
  }
}
