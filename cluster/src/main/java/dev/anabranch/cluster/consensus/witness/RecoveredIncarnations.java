package dev.anabranch.cluster.consensus.witness;

import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.DiskClassification;
import dev.anabranch.protocol.consensus.DiskClassification.Result;
import dev.anabranch.protocol.consensus.DiskHeartbeat;
import dev.anabranch.protocol.consensus.DiskQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The last consecutive runs on this node's disk, and the witnesses' classifications of their marks.
 *
 * <p>A replica that stayed recovering during the last run counted in an earlier one. It has
 * forgotten nothing if the disk was current at the end of that run and of every later run. Runs are
 * therefore attested from the newest to the oldest, and an objection to one run also excludes all
 * earlier runs.
 */
final class RecoveredIncarnations {
  static final int MAX_RUN_COUNT = 4;

  private static final class Run {
    private final DiskHeartbeat lastMark;
    private final SetMultimap<Result, NodeId> witnessesByResult = TreeMultimap.create();
    private boolean isTrusted;

    Run(DiskHeartbeat lastMark) {
      this.lastMark = lastMark;
    }
  }

  private final List<Run> runs;

  /** The number of runs, from the start of {@code runs}, that can no longer be attested. */
  private int excludedCount;

  /** {@code lastMarks} has the last mark of each run, oldest first. */
  RecoveredIncarnations(List<DiskHeartbeat> lastMarks) {
    int skippedCount = Math.max(0, lastMarks.size() - MAX_RUN_COUNT);
    runs = lastMarks.stream().skip(skippedCount).map(Run::new).toList();
  }

  boolean hasUndecidedRun() {
    return getAttestableRuns().stream().anyMatch(run -> !run.isTrusted);
  }

  void excludeAllRuns() {
    excludedCount = runs.size();
  }

  /** Returns the marks that a later process can ask about, other than that of {@code runId}. */
  List<DiskHeartbeat> getMarksBefore(long runId) {
    return getAttestableRuns().stream()
        .map(run -> run.lastMark)
        .takeWhile(mark -> mark.getRunId() != runId)
        .toList();
  }

  DiskQuery createQuery(long currentRunId) {
    List<DiskHeartbeat> marks = Lists.transform(runs, run -> run.lastMark);
    return DiskQuery.newBuilder()
        .addAllEarlierMarks(marks.subList(0, marks.size() - 1))
        .setRecoveredMark(marks.getLast())
        .setCurrentRunId(currentRunId)
        .build();
  }

  /** Records an answer to {@link #createQuery}. Returns whether it has a new objection. */
  boolean recordClassification(NodeId witness, DiskClassification classification) {
    List<Result> results = new ArrayList<>(classification.getEarlierResultsList());
    results.add(classification.getResult());
    // A witness of an older release classifies only the newest run.
    int firstIndex = runs.size() - results.size();
    int previousExcludedCount = excludedCount;
    for (int index = Math.max(firstIndex, excludedCount); index < runs.size(); index++) {
      Result result = results.get(index - firstIndex);
      if (result == Result.OLD) {
        excludedCount = index + 1;
      } else {
        runs.get(index).witnessesByResult.put(result, witness);
      }
    }
    return excludedCount > previousExcludedCount;
  }

  /** Returns, once each, the runs whose witnesses and all later runs' pass {@code isSufficient}. */
  List<Long> pollAttestedRunIds(Predicate<SetMultimap<Result, NodeId>> isSufficient) {
    List<Long> runIds = new ArrayList<>();
    for (Run run : getAttestableRuns().reversed()) {
      if (!isSufficient.test(run.witnessesByResult)) {
        break;
      }
      if (!run.isTrusted) {
        run.isTrusted = true;
        runIds.add(run.lastMark.getRunId());
      }
    }
    return runIds;
  }

  private List<Run> getAttestableRuns() {
    return runs.subList(excludedCount, runs.size());
  }
}
