package dev.anabranch.simulator.environment;

import static com.google.common.base.Preconditions.checkState;

import dev.anabranch.cluster.transport.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A clock, a disk and a network address, with at most one running process. */
public final class VirtualMachine {

  private static final long MAX_MONOTONIC_ORIGIN_NANOS = 1L << 55;
  private static final long CPU_QUOTA_PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  private final NodeId nodeId;
  private final Scheduler scheduler;
  private final VirtualNetwork network;
  private final SplittableRandom random;
  private final VirtualClock clock;
  private final VirtualDisk disk;
  private final List<Throwable> haltCauses = new ArrayList<>();
  private Predicate<Throwable> isHaltExpected = cause -> false;
  private double utilization;
  private @Nullable VirtualProcess process;
  private final List<BackgroundTaskHold> backgroundHolds = new ArrayList<>();
  private boolean isPowered = true;
  private long throttledNanos;

  VirtualMachine(
      NodeId nodeId,
      Scheduler scheduler,
      VirtualNetwork network,
      ToIntFunction<byte[]> extentPrefixLength) {
    this.nodeId = nodeId;
    this.scheduler = scheduler;
    this.network = network;
    this.random = scheduler.splitRandom();
    this.clock = new VirtualClock(scheduler);
    this.disk = new VirtualDisk(scheduler, this::cutPower, extentPrefixLength);
  }

  public NodeId getNodeId() {
    return nodeId;
  }

  public VirtualClock getClock() {
    return clock;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public VirtualDisk getDisk() {
    return disk;
  }

  /** Returns whether a process exists. It can be paused. */
  public boolean isRunning() {
    return process != null;
  }

  /** Starts a process. Its monotonic clock has a new origin, which can be negative. */
  public VirtualProcess startProcess() {
    checkState(process == null, "%s already runs a process", nodeId);
    logAction("starts");
    isPowered = true;
    clock.setMonotonicOrigin(
        random.nextLong(-MAX_MONOTONIC_ORIGIN_NANOS, MAX_MONOTONIC_ORIGIN_NANOS));
    process = new VirtualProcess(this, scheduler);
    return process;
  }

  /** Acts as SIGKILL: peers see broken connections, and unsynced file writes stay readable. */
  public void killProcess() {
    if (process != null) {
      logAction("is killed");
      terminateProcess();
      network.reportDisconnects(nodeId);
    }
  }

  /** Stops the machine silently. Unsynced writes are lost, torn or kept, at random. */
  public void cutPower() {
    logAction("loses power");
    terminateProcess();
    isPowered = false;
    disk.loseUnsyncedWrites();
  }

  /** Acts as SIGSTOP. Frames and due timers queue up. */
  public void pauseProcess() {
    if (process != null) {
      logAction("is paused");
      process.setPaused(true);
    }
  }

  /** Holds the next background task that the named class submits. */
  public BackgroundTaskHold holdBackgroundTask(String submitterName) {
    BackgroundTaskHold hold = new BackgroundTaskHold(submitterName);
    backgroundHolds.add(hold);
    return hold;
  }

  void submitUnlessHeld(Runnable submission) {
    if (backgroundHolds.stream().noneMatch(hold -> hold.tryHold(submission))) {
      submission.run();
    }
  }

  /** Stops all threads for the first {@code stoppedTime} of every 100 ms, as a CPU quota does. */
  public void throttleCpu(Duration stoppedTime) {
    throttledNanos = stoppedTime.toNanos();
  }

  long getRemainingThrottledNanos() {
    return Math.max(0, throttledNanos - scheduler.getNowNanos() % CPU_QUOTA_PERIOD_NANOS);
  }

  /** Sets the CPU utilization that the process reports. Its tasks take no virtual time. */
  public void setUtilization(double utilization) {
    this.utilization = utilization;
  }

  double getUtilization() {
    return utilization;
  }

  public void resumeProcess() {
    if (process != null && !process.canRunTasks()) {
      logAction("resumes");
      process.setPaused(false);
    }
  }

  /** Makes a halt whose cause matches kill only the process. Any other fails the simulation. */
  public void expectHalts(Predicate<Throwable> isHaltExpected) {
    this.isHaltExpected = isHaltExpected;
  }

  public List<Throwable> getHaltCauses() {
    return List.copyOf(haltCauses);
  }

  /** Returns whether the machine refuses connections when no process listens. */
  public boolean isPowered() {
    return isPowered;
  }

  VirtualNetwork getNetwork() {
    return network;
  }

  void handleHalt(String reason, Throwable cause) {
    haltCauses.add(cause);
    if (!isHaltExpected.test(cause)) {
      scheduler.reportFailure(nodeId + " halted: " + reason + ": " + cause, cause);
    }
    logAction("halts: " + reason + ": " + cause);
    killProcess();
  }

  private void logAction(String action) {
    scheduler.getLog().logAction(nodeId + " " + action);
  }

  private void terminateProcess() {
    if (process != null) {
      process.terminate();
      process = null;
      network.closeEndpoint(nodeId);
      disk.loseUnflushedBatches();
    }
  }
}
