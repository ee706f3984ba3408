package dev.anabranch.cluster.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The busy share of the node's processors or of its busiest thread, whichever is higher. It is
 * sampled off the caller's thread, and only while somebody asks. Thread-safe.
 */
final class SystemUtilization {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Executor samplingExecutor;
  private final AllowedProcessorLoad allowedProcessorLoad = new AllowedProcessorLoad();
  private final AtomicLong requestNanos = new AtomicLong(System.nanoTime());
  private volatile double utilization;
  private volatile double foreignUtilization;

  /** Guarded by this, like the fields below. */
  private Map<Long, Long> cpuNanosByThreadId = Map.of();

  private long sampleNanos = System.nanoTime();
  private long processCpuNanos;

  SystemUtilization(Executor samplingExecutor) {
    this.samplingExecutor = samplingExecutor;
  }

  /** Returns the mean between the last two samples, from 0 to 1. */
  double getUtilization() {
    long nowNanos = System.nanoTime();
    long previousNanos = requestNanos.get();
    if (nowNanos - previousNanos >= SAMPLE_INTERVAL_NANOS
        && requestNanos.compareAndSet(previousNanos, nowNanos)) {
      samplingExecutor.execute(this::takeSample);
    }
    return utilization;
  }

  /** Returns the load of other processes, as of the last sample of {@link #getUtilization}. */
  double getForeignUtilization() {
    return foreignUtilization;
  }

  private synchronized void takeSample() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Map<Long, Long> newCpuNanosByThreadId = new HashMap<>();
    long busiestNanos = 0;
    for (long threadId : threads.getAllThreadIds()) {
      long cpuNanos = threads.getThreadCpuTime(threadId);
      newCpuNanosByThreadId.put(threadId, cpuNanos);
      busiestNanos =
          Math.max(busiestNanos, cpuNanos - cpuNanosByThreadId.getOrDefault(threadId, cpuNanos));
    }
    long nowNanos = System.nanoTime();
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    // Includes other processes, and follows the limits of a container.
    double processorLoad = Math.max(system.getCpuLoad(), allowedProcessorLoad.sampleLoad());
    utilization =
        Math.min(1, Math.max(processorLoad, (double) busiestNanos / (nowNanos - sampleNanos)));
    long newProcessCpuNanos = system.getProcessCpuTime();
    double usedProcessorCount =
        (double) (newProcessCpuNanos - processCpuNanos) / (nowNanos - sampleNanos);
    foreignUtilization =
        Math.max(0, processorLoad - usedProcessorCount / system.getAvailableProcessors());

    processCpuNanos = newProcessCpuNanos;
    cpuNanosByThreadId = newCpuNanosByThreadId;
    sampleNanos = nowNanos;
  }
}
