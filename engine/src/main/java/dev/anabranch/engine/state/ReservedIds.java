package dev.anabranch.engine.state;

/** The workflow IDs of the runs in which the server stores its own records. */
public final class ReservedIds {
  /** The prefix of every reserved workflow ID. */
  public static final String PREFIX = "temporal-sys-";

  public static final String SCHEDULE_PREFIX = PREFIX + "scheduler";
  public static final String BATCH_PREFIX = PREFIX + "batch";

  private ReservedIds() {}

  /** Returns the workflow ID of the job {@code jobId}, whose type has {@code prefix}. */
  public static String getJobWorkflowId(String prefix, String jobId) {
    return prefix + ":" + jobId;
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code workflowId} starts with {@link #PREFIX}. */
  public static void checkNotReserved(String workflowId) {
    if (workflowId.startsWith(PREFIX)) {
      throw Errors.createInvalidArgument(
          "WorkflowId '%s' is reserved: only the server writes to IDs that start with '%s'.",
          workflowId, PREFIX);
    }
  }
}
