package dev.anabranch.engine.task;

import com.google.common.base.CaseFormat;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskProblems;
import java.util.List;

/** Derives the search attribute {@code TemporalReportedProblems} from the state of a run. */
public final class ReportedProblems {
  private static final int MIN_FAILURE_COUNT = 5;

  private ReportedProblems() {}

  /** Returns the attribute's elements; none unless the run's workflow tasks keep failing. */
  public static List<String> listProblems(RunState run) {
    TaskProblems problems = run.getTaskProblems();
    if (problems.getFailureCount() < MIN_FAILURE_COUNT) {
      return List.of();
    }
    if (problems.getTimedOut()) {
      return List.of(
          "category=WorkflowTaskTimedOut", "cause=WorkflowTaskTimedOutCauseStartToClose");
    }
    String cause =
        CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, problems.getCause().name());
    return List.of("category=WorkflowTaskFailed", "cause=" + cause);
  }
}
