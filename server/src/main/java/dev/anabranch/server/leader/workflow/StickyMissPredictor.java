package dev.anabranch.server.leader.workflow;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.partition.history.HistoryPage;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.SequencedMap;

/**
 * Learns, for each task queue, after how much idle time its workers have evicted a run.
 *
 * <p>A sticky task for an evicted run waits for one particular worker, which then fetches the
 * history in a second call. Any poll of the normal queue can take that task with its history
 * instead. Workers do not report evictions, so the evidence is a history read between the creation
 * and the completion of a sticky task. A wrong prediction costs one replay and changes no result.
 * Confined to the partition's loop.
 *
 * <p>Each partition learns for itself, and a large site has hundreds. So a few samples suffice, and
 * a run that is evicted after one idle time counts as evicted after a longer one without samples.
 * See journal/history-calls.md.
 */
final class StickyMissPredictor {
  /** A run that was used this recently keeps its worker. */
  private static final long MIN_IDLE_MILLIS = 32;

  /** Idle times are grouped by their power of two. */
  private static final int BUCKET_COUNT = Long.SIZE;

  private static final int MIN_SAMPLES_PER_ESTIMATE = 4;
  private static final int AVERAGED_SAMPLE_COUNT = 8;
  private static final double MIN_MISS_RATIO = 0.8;

  /** One in this many tasks stays sticky despite a prediction, so that a change is noticed. */
  private static final int PROBE_INTERVAL = 32;

  private static final int MAX_QUEUE_COUNT = 256;
  private static final int MAX_SAMPLE_COUNT = 1024;

  private final SequencedMap<QueueKey, Estimate[]> estimatesByQueue =
      BoundedMap.createLruMap(MAX_QUEUE_COUNT);

  /** The workflows with a sticky task whose outcome is not yet known. */
  private final SequencedMap<WorkflowKey, Estimate> samples =
      BoundedMap.createFifoMap(MAX_SAMPLE_COUNT);

  /** The share of sticky tasks that missed the cache, for one queue and range of idle times. */
  private static final class Estimate {
    double missRatio;
    int sampleCount;
    int predictionCount;

    void addSample(boolean isMiss) {
      sampleCount = Math.min(sampleCount + 1, AVERAGED_SAMPLE_COUNT);
      missRatio += ((isMiss ? 1 : 0) - missRatio) / sampleCount;
    }
  }

  /**
   * Returns whether a new sticky task is better sent to {@code normalQueue}. If not, the task's
   * outcome becomes a sample.
   *
   * @param eventCount the length of the history. Above one page, a correct prediction saves one of
   *     several calls, while the cost of a wrong one grows with the length.
   */
  boolean predictMiss(
      WorkflowKey workflow, QueueKey normalQueue, long idleMillis, long eventCount) {
    if (idleMillis < MIN_IDLE_MILLIS || eventCount > HistoryPage.MAX_PAGE_SIZE) {
      return false;
    }
    Estimate[] estimates =
        estimatesByQueue.computeIfAbsent(normalQueue, _ -> new Estimate[BUCKET_COUNT]);
    int bucketIndex = Long.numberOfLeadingZeros(idleMillis);
    if (estimates[bucketIndex] == null) {
      estimates[bucketIndex] = new Estimate();
    }
    Estimate estimate = estimates[bucketIndex];
    if (findMissRatio(estimates, bucketIndex) > MIN_MISS_RATIO
        && ++estimate.predictionCount % PROBE_INTERVAL != 0) {
      return true;
    }
    samples.putIfAbsent(workflow, estimate);
    return false;
  }

  void recordHistoryRead(WorkflowKey workflow) {
    endSample(workflow, true);
  }

  void recordTaskCompletion(WorkflowKey workflow) {
    endSample(workflow, false);
  }

  private void endSample(WorkflowKey workflow, boolean isMiss) {
    Estimate estimate = samples.remove(workflow);
    if (estimate != null) {
      estimate.addSample(isMiss);
    }
  }

  /**
   * Returns the first ratio with enough samples, from {@code bucketIndex} to shorter idle times.
   */
  private static double findMissRatio(Estimate[] estimates, int bucketIndex) {
    for (int index = bucketIndex; index < BUCKET_COUNT; index++) {
      if (estimates[index] != null && estimates[index].sampleCount >= MIN_SAMPLES_PER_ESTIMATE) {
        return estimates[index].missRatio;
      }
    }
    return 0;
  }
}
