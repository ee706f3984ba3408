package dev.anabranch.cli.tool;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Keeps the garbage of a load generator from taking the memory of nodes on the same machine. */
final class LoadGeneratorHeap {
  private static final long SOFT_LIMIT_BYTES = 2L << 30;

  private LoadGeneratorHeap() {}

  /** As a command-line option, the limit would prevent the start of a JVM with a smaller heap. */
  static void setSoftLimit() {
    long limitBytes = Math.min(SOFT_LIMIT_BYTES, Runtime.getRuntime().maxMemory());
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
  }
}
