package dev.anabranch.server.leader.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

final class StickyMissPredictorTest {
  private static final WorkflowKey WORKFLOW = new WorkflowKey("namespace", "workflow");
  private static final QueueKey QUEUE = QueueKey.forWorkflowTasks("namespace", "queue");

  private final SplittableRandom random = new SplittableRandom(1);
  private final StickyMissPredictor predictor = new StickyMissPredictor();
  private int historyCallCount;
  private int needlessReplayCount;

  /** One of 512 partitions has this many tasks of one of eight queues in five minutes. */
  @Test
  void newLeaderLearnsFromFewTasks() {
    runTasks(700, 150, _ -> true);

    assertThat(historyCallCount).isLessThan(70);
  }

  @Test
  void runsThatAreCachedKeepTheirWorker() {
    runTasks(10_000, 150, idleMillis -> idleMillis >= 1 << 15);

    assertThat(needlessReplayCount).isZero();
    assertThat(historyCallCount).isLessThan(150);
  }

  @Test
  void fewMissesCauseFewNeedlessReplays() {
    runTasks(10_000, 150, _ -> random.nextInt(10) < 3);

    assertThat(needlessReplayCount).isLessThan(200);
  }

  @Test
  void largerCachesAreNoticed() {
    runTasks(1_000, 150, _ -> true);
    runTasks(4_000, 150, _ -> false);
    needlessReplayCount = 0;

    runTasks(1_000, 150, _ -> false);

    assertThat(needlessReplayCount).isZero();
  }

  @Test
  void historyOfSeveralPagesKeepsItsWorker() {
    runTasks(1_000, 150, _ -> true);

    runTasks(100, 2_400, _ -> false);

    assertThat(needlessReplayCount).isZero();
  }

  /** The logarithm of the idle time is uniform, from 32 ms to 9 minutes. */
  private void runTasks(int taskCount, int eventCount, LongPredicate isEvicted) {
    for (int index = 0; index < taskCount; index++) {
      long idleMillis = (long) Math.pow(2, random.nextDouble(5, 19));
      boolean isMiss = isEvicted.test(idleMillis);
      if (predictor.predictMiss(WORKFLOW, QUEUE, idleMillis, eventCount)) {
        needlessReplayCount += isMiss ? 0 : 1;
      } else if (isMiss) {
        predictor.recordHistoryRead(WORKFLOW);
        historyCallCount++;
      }
      predictor.recordTaskCompletion(WORKFLOW);
    }
  }
}
