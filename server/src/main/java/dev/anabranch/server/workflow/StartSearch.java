package dev.anabranch.server.workflow;

import com.google.rpc.Code;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a search for an earlier attempt of the start or reset {@code requestId}.
 *
 * @param originRunId the last start or reset that the search covered, or null if there was no
 *     search
 */
public record StartSearch(
    String requestId, Optional<StartResult> result, @Nullable String originRunId) {

  /** Returns {@link #result} after {@link #checkUpToDate}. */
  public Optional<StartResult> getVerifiedResult(Decision decision) {
    checkUpToDate(decision);
    return result;
  }

  /**
   * Throws {@code UNAVAILABLE} if a concurrent attempt can have started a run since the search, and
   * {@code decision} would not recognize it.
   */
  public void checkUpToDate(Decision decision) {
    if (result.isEmpty()
        && originRunId != null
        && !originRunId.equals(getOriginRunId(decision.getState()))
        && !StartHandler.isStartedBy(decision.getRun(), requestId)) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Workflow %s was started or reset during the search for request %s."
              .formatted(decision.getWorkflowId(), requestId));
    }
  }

  static String getOriginRunId(WorkflowState state) {
    RunState run = state.hasRun() ? state.getRun() : state.getDeletedRun();
    return run.getOrigin().getLineage().getOriginRunId();
  }
}
