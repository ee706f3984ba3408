package dev.anabranch.server.leader.workflow;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.server.leader.matching.QueueKey;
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
 */
final class StickyMissPredictor {
  /** A run that was used this recently keeps its worker. */
  private static final long MIN_IDLE_MILLIS = 32;

  /** Idle times are grouped by their power of two. */
  private static final int BUCKET_COUNT = Long.SIZE;

  private static final double SAMPLE_WEIGHT = 1 / 8.0;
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
    int predictionCount;

    void addSample(boolean isMiss) {
      missRatio += SAMPLE_WEIGHT * ((isMiss ? 1 : 0) - missRatio);
    }
  }

  /**
   * Returns whether a new sticky task is better sent to {@code normalQueue}. If not, the task's
   * outcome becomes a sample.
   */
  boolean predictMiss(WorkflowKey workflow, QueueKey normalQueue, long idleMillis) {
    if (idleMillis < MIN_IDLE_MILLIS) {
      return false;
    }
    Estimate estimate = getEstimate(normalQueue, idleMillis);
    if (estimate.missRatio >= MIN_MISS_RATIO && ++estimate.predictionCount % PROBE_INTERVAL != 0) {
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

  private Estimate getEstimate(QueueKey queue, long idleMillis) {
    Estimate[] estimates = estimatesByQueue.computeIfAbsent(queue, _ -> new Estimate[BUCKET_COUNT]);
    int bucketIndex = Long.numberOfLeadingZeros(idleMillis);
    if (estimates[bucketIndex] == null) {
      estimates[bucketIndex] = new Estimate();
    }
    return estimates[bucketIndex];
  }
}
