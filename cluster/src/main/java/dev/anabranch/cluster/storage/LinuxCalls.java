package dev.anabranch.cluster.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.List;

/** The system calls of 64-bit Linux for which the JDK has no method. */
@SuppressWarnings("restricted") // Every launcher passes --enable-native-access.
final class LinuxCalls {
  private static final String ARCHITECTURE = System.getProperty("os.arch");
  private static final boolean IS_ARM = "aarch64".equals(ARCHITECTURE);
  private static final int EINTR = 4;

  /** Each has its numbers on x86-64 and on AArch64. */
  enum SystemCall {
    OPENAT(257, 56),
    CLOSE(3, 57),
    SCHED_SETATTR(314, 274),
    SCHED_GETATTR(315, 275),
    IO_SETUP(206, 0),
    IO_DESTROY(207, 1),
    IO_SUBMIT(209, 2),
    IO_GETEVENTS(208, 4);

    private final long number;

    SystemCall(int x86Number, int armNumber) {
      number = IS_ARM ? armNumber : x86Number;
    }
  }

  private LinuxCalls() {}

  static boolean isSupported() {
    return "Linux".equals(System.getProperty("os.name"))
        && List.of("amd64", "aarch64").contains(ARCHITECTURE);
  }

  /** Returns {@code O_RDWR | O_CLOEXEC | O_DIRECT}. */
  static int getDirectFlags() {
    return 0x2 | 0x80000 | (IS_ARM ? 0x10000 : 0x4000);
  }

  /** Repeats {@code call} if a signal interrupts it. The omitted {@code arguments} are zero. */
  static long invokeCall(SystemCall call, long... arguments) throws IOException {
    long[] values = Arrays.copyOf(arguments, 5);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      while (true) {
        long result = invokeFunction(state, call.number, values);
        if (result >= 0) {
          return result;
        }
        int errorNumber = state.get(JAVA_INT, Functions.ERRNO_OFFSET);
        if (errorNumber != EINTR) {
          throw new IOException(call + " failed: " + describeError(errorNumber));
        }
      }
    }
  }

  static String describeError(int errorNumber) {
    try {
      var text = (MemorySegment) Functions.STRERROR.invokeExact(errorNumber);
      return text.reinterpret(Long.MAX_VALUE).getString(0);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call strerror", failure);
    }
  }

  private static long invokeFunction(MemorySegment state, long number, long[] values) {
    try {
      return (long)
          Functions.SYSCALL.invokeExact(
              state, number, values[0], values[1], values[2], values[3], values[4]);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call syscall", failure);
    }
  }

  /** Linked at the first call, so that other systems never do. */
  private static final class Functions {
    static final Linker LINKER = Linker.nativeLinker();
    static final long ERRNO_OFFSET =
        Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
    static final MethodHandle STRERROR =
        LINKER.downcallHandle(
            LINKER.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT));
    static final MethodHandle SYSCALL =
        LINKER.downcallHandle(
            findGlobalSymbol("syscall"),
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.captureCallState("errno"),
            Linker.Option.firstVariadicArg(1));

    /** The linker's own lookup would skip a preloaded library, such as the disk emulator. */
    private static MemorySegment findGlobalSymbol(String name) {
      MethodHandle dlsym =
          LINKER.downcallHandle(
              LINKER.defaultLookup().findOrThrow("dlsym"),
              FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
      try (Arena arena = Arena.ofConfined()) {
        return (MemorySegment) dlsym.invokeExact(MemorySegment.NULL, arena.allocateFrom(name));
      } catch (Throwable failure) {
        throw new LinkageError("cannot call dlsym", failure);
      }
    }
  }
}
