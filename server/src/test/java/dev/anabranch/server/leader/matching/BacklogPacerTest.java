package dev.anabranch.server.leader.matching;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.matching.TaskBatch;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.server.api.frontend.ManualClock;
import java.time.Duration;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BacklogPacerTest {
  private static final QueueKey ACTIVITY_QUEUE = QueueKey.forActivities("namespace", "labels");
  private static final QueueKey OWNER_QUEUE = QueueKey.forWorkflowTasks("namespace", "exports");
  private static final QueueKey OTHER_QUEUE = QueueKey.forWorkflowTasks("namespace", "shipments");
  private static final Duration STEADY_LATENCY = Duration.ofMillis(2);
  private static final Duration HIGH_LATENCY = Duration.ofMillis(20);
  private static final Duration OLD_AGE = Duration.ofMinutes(1);
  private static final int POLL_COUNT = 1_000;
  private static final int UNPACED_TASK_COUNT = 1_000 * BacklogPacer.PACED_FETCH_COUNT;

  private final ManualClock clock = new ManualClock();
  private final BacklogPacer pacer = new BacklogPacer(clock, 1);
  private boolean addsRows;

  @Test
  void oldTasksYieldToSlowWritesOfAnotherQueue() {
    assertThat(countStartedTasks(OLD_AGE, OTHER_QUEUE, HIGH_LATENCY)).isBetween(50, 200);
    assertThat(pacer.limitFetchCount(ACTIVITY_QUEUE, POLL_COUNT))
        .isEqualTo(BacklogPacer.PACED_FETCH_COUNT);
  }

  @Test
  void rateRisesWhileWritesAreFast() {
    assertThat(countStartedTasks(OLD_AGE, OTHER_QUEUE, STEADY_LATENCY)).isGreaterThan(2_000);
  }

  @Test
  void backlogWithoutOtherWritesIsNotPaced() {
    assertThat(countStartedTasks(OLD_AGE, null, HIGH_LATENCY)).isEqualTo(UNPACED_TASK_COUNT);
    assertThat(pacer.limitFetchCount(ACTIVITY_QUEUE, POLL_COUNT)).isEqualTo(POLL_COUNT);
  }

  @Test
  void writesToTheOwnersOfTheBacklogDoNotSlowIt() {
    assertThat(countStartedTasks(OLD_AGE, OWNER_QUEUE, HIGH_LATENCY)).isEqualTo(UNPACED_TASK_COUNT);
  }

  @Test
  void recentTasksAreNotPaced() {
    Duration age = BacklogPacer.MIN_TASK_AGE.minusSeconds(1);

    assertThat(countStartedTasks(age, OTHER_QUEUE, HIGH_LATENCY)).isEqualTo(UNPACED_TASK_COUNT);
  }

  @Test
  void backlogThatDoesNotShrinkIsNotPaced() {
    addsRows = true;

    assertThat(countStartedTasks(OLD_AGE, OTHER_QUEUE, HIGH_LATENCY)).isEqualTo(UNPACED_TASK_COUNT);
  }

  /** Fetches each millisecond unless the pacer delays it. Returns the tasks of the third second. */
  private int countStartedTasks(Duration age, @Nullable QueueKey writtenQueue, Duration latency) {
    for (int millis = 0; millis < 1_000; millis++) {
      advanceAndWrite(OTHER_QUEUE, STEADY_LATENCY);
    }
    int taskCount = 0;
    long resumeNanos = clock.getMonotonicNanos();
    for (int millis = 0; millis < 3_000; millis++) {
      if (clock.getMonotonicNanos() >= resumeNanos) {
        resumeNanos = clock.getMonotonicNanos() + startBatch(age);
        taskCount += millis < 2_000 ? 0 : BacklogPacer.PACED_FETCH_COUNT;
      }
      advanceAndWrite(writtenQueue, latency);
    }
    return taskCount;
  }

  /** Returns the delay of the batch in nanoseconds. */
  private long startBatch(Duration age) {
    TaskHint hint =
        TaskHint.newBuilder()
            .setReadyTimeMillis(clock.getWallClockMillis() - age.toMillis())
            .build();
    TaskBatch batch =
        TaskBatch.newBuilder()
            .addAllHints(Collections.nCopies(BacklogPacer.PACED_FETCH_COUNT, hint))
            .build();
    for (TaskHint started : batch.getHintsList()) {
      pacer.recordTaskStart(OWNER_QUEUE, started);
      pacer.recordRowChange(ACTIVITY_QUEUE, /* isAddition= */ false);
      pacer.recordRowChange(ACTIVITY_QUEUE, addsRows);
    }
    return pacer.chargeBatch(ACTIVITY_QUEUE, batch);
  }

  private void advanceAndWrite(@Nullable QueueKey queue, Duration latency) {
    clock.advanceTime(Duration.ofMillis(1));
    if (queue != null) {
      pacer.recordWrite(queue, clock.getMonotonicNanos() - latency.toNanos());
    }
  }
}
