package dev.anabranch.server.api.job;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the due steps of one partition's jobs during a leader session.
 *
 * <p>Every site keeps a row with each job's wake time, and only the active site runs steps. The
 * rows and the queue are hints: a step reads the job's state, and does nothing if nothing is due.
 */
public final class JobRunner implements GroupLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobRunner.class);

  /** For each namespace, because its steps wait for its standby sites. */
  private static final int MAX_RUNNING_STEP_COUNT = 32;

  /** The delay after a step that failed or left the wake time unchanged. */
  private static final long POLL_INTERVAL_MILLIS = 1_000;

  /** Bounds how late a step is after the wall clock has jumped forward. */
  private static final long MAX_TIMER_DELAY_MILLIS = 10_000;

  private final Partition partition;
  private final EventLoop loop;
  private final NodeClock clock;
  private final Function<JobType, JobStep> steps;
  private final Map<WorkflowKey, WakeTime> wakeTimesByJob = new TreeMap<>();
  private final Map<WorkflowKey, QueuedStep> queuedStepsByJob = new TreeMap<>();
  private final NavigableSet<QueuedStep> queue =
      new TreeSet<>(
          Comparator.comparingLong(QueuedStep::timeMillis).thenComparing(QueuedStep::key));
  private final Multimap<String, WorkflowKey> runningJobsByNamespaceId = HashMultimap.create();

  /** The jobs that became due while their namespace was at its limit, in that order. */
  private final Multimap<String, WorkflowKey> waitingJobsByNamespaceId =
      LinkedHashMultimap.create();

  private @Nullable ScheduledTask timer;

  public JobRunner(Partition partition, NodeClock clock, Function<JobType, JobStep> steps) {
    this.partition = partition;
    this.loop = partition.getSession().getLoop();
    this.clock = clock;
    this.steps = steps;
    partition.addStateListener(this::indexChange);
    partition.getWriteLease().addWritableListener(this::queueNamespace);
    Futures.handleOnLoop(
        loop,
        partition.getSession().read(JobRunner::readWakeTimes),
        storedTimes -> {
          // A job that has changed since the read keeps its newer time.
          storedTimes.forEach(wakeTimesByJob::putIfAbsent);
          storedTimes.keySet().forEach(key -> queueStep(key, 0));
        },
        _ -> LOGGER.debug("The session closed before its jobs were read"));
  }

  @Override
  public void close() {
    // The session's loop drops the timer, and a running step fails with the session.
  }

  private static Map<WorkflowKey, WakeTime> readWakeTimes(KeyValueReader reader) {
    Map<WorkflowKey, WakeTime> wakeTimes = new TreeMap<>();
    reader.scan(
        PartitionTable.JOB.startKey().build(),
        PartitionTable.JOB.startKey().buildPrefixEnd(),
        (key, value) -> {
          wakeTimes.put(WorkflowKey.parseKey(key), WakeTime.parseRow(value));
          return true;
        });
    return wakeTimes;
  }

  private void indexChange(StateChange change, KeyValueWriter writer) {
    WorkflowKey key = change.key();
    if (JobType.findByWorkflowId(key.workflowId()) == null) {
      return;
    }
    WakeTime wakeTime = WakeTime.findInState(change.after());
    byte[] rowKey = PartitionTable.JOB.startKey(key).build();
    if (wakeTime == null) {
      writer.delete(rowKey);
      wakeTimesByJob.remove(key);
    } else {
      writer.put(rowKey, wakeTime.encodeRow());
      wakeTimesByJob.put(key, wakeTime);
    }
    queueStep(key, 0);
  }

  private void queueNamespace(String namespaceId) {
    wakeTimesByJob.keySet().stream()
        .filter(key -> key.namespaceId().equals(namespaceId))
        .forEach(key -> queueStep(key, 0));
  }

  /** Replaces the job's queued step by one at its wake time, but not before {@code minMillis}. */
  private void queueStep(WorkflowKey key, long minMillis) {
    waitingJobsByNamespaceId.remove(key.namespaceId(), key);
    QueuedStep previous = queuedStepsByJob.remove(key);
    if (previous != null) {
      queue.remove(previous);
    }
    WakeTime wakeTime = wakeTimesByJob.get(key);
    if (wakeTime != null && !runningJobsByNamespaceId.containsEntry(key.namespaceId(), key)) {
      long wakeTimeMillis =
          wakeTime.isPolling()
              ? Math.min(wakeTime.millis(), clock.getWallClockMillis() + POLL_INTERVAL_MILLIS)
              : wakeTime.millis();
      QueuedStep step = new QueuedStep(Math.max(wakeTimeMillis, minMillis), key);
      queuedStepsByJob.put(key, step);
      queue.add(step);
    }
    resetTimer();
  }

  private void resetTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (!queue.isEmpty()) {
      long delayMillis = queue.first().timeMillis() - clock.getWallClockMillis();
      timer =
          loop.schedule(
              Duration.ofMillis(Math.clamp(delayMillis, 0, MAX_TIMER_DELAY_MILLIS)),
              this::startDueSteps);
    }
  }

  private void startDueSteps() {
    while (!queue.isEmpty() && queue.first().timeMillis() <= clock.getWallClockMillis()) {

      WorkflowKey key = queue.removeFirst().key();
      queuedStepsByJob.remove(key);
      waitingJobsByNamespaceId.put(key.namespaceId(), key);
      startWaitingSteps(key.namespaceId());
    }
    resetTimer();
  }

  private void startWaitingSteps(String namespaceId) {
    Collection<WorkflowKey> waitingJobs = waitingJobsByNamespaceId.get(namespaceId);
    while (!waitingJobs.isEmpty()
        && runningJobsByNamespaceId.get(namespaceId).size() < MAX_RUNNING_STEP_COUNT) {
      WorkflowKey key = waitingJobs.iterator().next();
      waitingJobs.remove(key);
      // Otherwise the job is queued again when its namespace becomes writable.
      if (partition.getWriteLease().isWritable(namespaceId)) {
        startStep(key);
      }
    }
  }

  private void startStep(WorkflowKey key) {
    runningJobsByNamespaceId.put(key.namespaceId(), key);
    WakeTime wakeTime = wakeTimesByJob.get(key);
    boolean isDue = wakeTime == null || wakeTime.millis() <= clock.getWallClockMillis();
    JobStep step = steps.apply(Objects.requireNonNull(JobType.findByWorkflowId(key.workflowId())));
    Futures.handleOutcome(
        Futures.callOnLoop(
            loop,
            () ->
                (isDue ? step.runStep(partition, key) : step.pollJob(partition, key))
                    .thenApply(_ -> true)),
        loop,
        (_, failure) -> finishStep(key, isDue ? wakeTime : null, failure));
  }

  /** {@code dueWakeTime} is null after a poll, which must not delay the step that follows it. */
  private void finishStep(
      WorkflowKey key, @Nullable WakeTime dueWakeTime, @Nullable Throwable failure) {
    runningJobsByNamespaceId.remove(key.namespaceId(), key);
    if (failure != null && failure.getCause() instanceof ApiException error) {
      LOGGER.debug("A step of job {} failed: {}", key, error.getMessage());
    } else if (failure != null) {
      // Release 0.1.0 let clients store malformed jobs, so a failure must not halt the node.
      LOGGER.error("Unexpected failure in a step of job {}", key, failure);
    }
    boolean madeProgress =
        dueWakeTime == null || (failure == null && !dueWakeTime.equals(wakeTimesByJob.get(key)));
    queueStep(key, madeProgress ? 0 : clock.getWallClockMillis() + POLL_INTERVAL_MILLIS);
    startWaitingSteps(key.namespaceId());
  }

  private record QueuedStep(long timeMillis, WorkflowKey key) {}
}
