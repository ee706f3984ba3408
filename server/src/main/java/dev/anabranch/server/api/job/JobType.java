package dev.anabranch.server.api.job;

import dev.anabranch.engine.state.ReservedIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The kinds of job, with the names that Temporal's tools know them by. */
public enum JobType {
  SCHEDULE(ReservedIds.SCHEDULE_PREFIX, "TemporalScheduler"),
  BATCH(ReservedIds.BATCH_PREFIX, "TemporalBatcher");

  /** The run of a job has the longest possible start delay. */
  private static final Instant MIN_EXECUTION_TIME = Instant.ofEpochMilli(Times.MAX_DURATION_MILLIS);

  private final String prefix;
  private final String division;

  JobType(String prefix, String division) {
    this.prefix = prefix;
    this.division = division;
  }

  /** Returns the type whose jobs have workflow IDs like {@code workflowId}, if there is one. */
  static @Nullable JobType findByWorkflowId(String workflowId) {
    if (workflowId.startsWith(ReservedIds.PREFIX)) {
      for (JobType type : values()) {
        if (workflowId.startsWith(type.getWorkflowId(""))) {
          return type;
        }
      }
    }
    return null;
  }

  public String getWorkflowId(String jobId) {
    return ReservedIds.getJobWorkflowId(prefix, jobId);
  }

  /** Returns a list query for the runs of this type that also match {@code condition}. */
  public String createQuery(String condition) {
    return "%s = '%s' AND WorkflowId STARTS_WITH '%s' AND WorkflowType = '%s' AND ExecutionTime >= '%s' AND %s"
        .formatted(
            SearchAttributeTypes.DIVISION,
            division,
            getWorkflowId(""),
            getWorkflowType(),
            MIN_EXECUTION_TIME,
            condition);
  }

  /** Returns whether {@code run} has the type and the start delay that lists require of a job. */
  boolean matchesStart(RunState run) {
    return run.getStart().getWorkflowType().getName().equals(getWorkflowType())
        && Runs.getExecutionTimeMillis(run) >= MIN_EXECUTION_TIME.toEpochMilli();
  }

  String getWorkflowType() {
    return prefix + "-workflow";
  }

  String getDivision() {
    return division;
  }
}
