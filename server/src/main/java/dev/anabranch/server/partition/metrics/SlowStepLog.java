package dev.anabranch.server.partition.metrics;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the steps that spend over a second in one stage, at most once in 10 s. Thread-safe. */
public final class SlowStepLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowStepLog.class);
  private static final long THRESHOLD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** A part of a step. */
  public enum Stage {
    /** The task waits for a worker's poll. */
    SCHEDULE_TO_START,
    /** The client's node finds the partition's leader and waits for its reply. */
    LEADER_CALL,
    /** The leader waits for other workflows to load. */
    LOAD_QUEUE,
    /** The leader loads or rebuilds the workflow. */
    LOAD,
    /** A quorum stores the transition. */
    COMMIT
  }

  private final NodeClock clock;
  private final Stage stage;
  private long nextLogNanos;
  private long omittedCount;

  public SlowStepLog(NodeClock clock, Stage stage) {
    this.clock = clock;
    this.stage = stage;
    this.nextLogNanos = clock.getMonotonicNanos();
  }

  public void recordDuration(WorkflowKey workflow, long durationNanos) {
    if (durationNanos > THRESHOLD_NANOS) {
      recordSlowStep(workflow, durationNanos);
    }
  }

  private synchronized void recordSlowStep(WorkflowKey workflow, long durationNanos) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - nextLogNanos < 0) {
      omittedCount++;
      return;
    }
    LOGGER.warn(
        "Slow step: stage {} took {} ms for workflow \"{}\" in namespace {}; {} more since the last report",
        stage,
        TimeUnit.NANOSECONDS.toMillis(durationNanos),
        TextFormat.escapeBytes(ByteString.copyFromUtf8(workflow.workflowId())),
        workflow.namespaceId(),
        omittedCount);
    nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
    omittedCount = 0;
  }
}
