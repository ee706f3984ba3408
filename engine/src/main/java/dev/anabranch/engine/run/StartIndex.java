package dev.anabranch.engine.run;

import com.google.common.collect.ImmutableSet;
import dev.anabranch.engine.request.RequestReceipts;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.RequestResult;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.RunStartedOrBuilder;
import dev.anabranch.protocol.transition.TransitionRecord;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the retry of a start or a reset. The state names the requests of the last run, so a
 * request enters the request table only when its run is replaced, and a first start writes no row.
 */
public final class StartIndex {
  private StartIndex() {}

  /** Returns the result that the request {@code requestId} has had on the branch, if any. */
  public static @Nullable StartResult findResult(
      WorkflowState state, String requestId, RequestTable table) {
    for (RunState run : List.of(state.getRun(), state.getDeletedRun())) {
      StartResult result = StartHandler.findEarlierResult(run, requestId);
      if (result != null) {
        return result;
      }
    }
    RequestResult stored =
        RequestReceipts.findResult(table, InputIds.forStart(requestId), RequestResult.parser());
    return stored == null ? null : StartResult.fromStored(stored);
  }

  /** Returns whether an earlier release, which wrote no entry, can have replaced a run. */
  public static boolean hasUnlistedStarts(WorkflowState state) {
    RunState run = getLastRun(state);
    return run.hasOrigin()
        && (!run.getOrigin().hasRequestScope()
            || run.getOrigin().getRequestScope().getHasUnlistedStarts());
  }

  /**
   * Returns the last origin run of the chain of {@code run} if another chain has replaced it, and
   * otherwise its own.
   */
  public static String findLastOriginRunId(RunState run, RequestTable table) {
    RunStarted origin = run.getOrigin();
    String requestId =
        origin.getFirstRequestId().isEmpty() ? origin.getRequestId() : origin.getFirstRequestId();
    RequestResult start =
        RequestReceipts.findResult(table, InputIds.forStart(requestId), RequestResult.parser());
    return start != null && start.getFirstRunId().equals(Runs.getFirstRunId(run))
        ? start.getOriginRunId()
        : origin.getLineage().getOriginRunId();
  }

  /** Makes the run of a start or a reset current, and lists the requests of the replaced run. */
  static void appendOrigin(Decision decision, RunStarted.Builder origin) {
    RunState replacedRun = getLastRun(decision.getState());
    origin.getRequestScopeBuilder().setHasUnlistedStarts(hasUnlistedStarts(decision.getState()));
    decision.appendRecord(TransitionRecord.newBuilder().setRunStarted(origin));
    for (String requestId : listRequestIds(replacedRun.getOrigin())) {
      StartResult result = StartHandler.findEarlierResult(replacedRun, requestId);
      if (result != null && !listRequestIds(origin).contains(requestId)) {
        recordResult(decision, requestId, result, replacedRun);
      }
    }
  }

  static void recordResult(Decision decision, String requestId, StartResult result, RunState run) {
    RequestReceipts.recordResult(
        decision,
        InputIds.forStart(requestId),
        result.toStored().toBuilder()
            .setOriginRunId(run.getOrigin().getLineage().getOriginRunId())
            .build());
  }

  /** Returns the current run or, after its deletion, its summary. */
  private static RunState getLastRun(WorkflowState state) {
    return state.hasRun() ? state.getRun() : state.getDeletedRun();
  }

  private static Set<String> listRequestIds(RunStartedOrBuilder origin) {
    return ImmutableSet.of(origin.getRequestId(), origin.getFirstRequestId());
  }
}
