package dev.anabranch.engine.task;

import com.google.common.base.CaseFormat;
import dev.anabranch.engine.state.Decision;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;

/** An invalid command or protocol message. It fails the workflow task. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final WorkflowTaskFailedCause failedCause;

  /**
   * @param detail what is wrong, or an empty string if the cause says it all
   */
  public CommandException(WorkflowTaskFailedCause failedCause, String detail) {
    super(getCauseName(failedCause) + (detail.isEmpty() ? "" : ": " + detail), null, false, false);
    this.failedCause = failedCause;
  }

  /** Throws if {@code pendingCount} leaves no room for another item of the kind {@code name}. */
  public static void checkPendingCount(
      Decision decision, int pendingCount, String name, WorkflowTaskFailedCause cause) {
    int limit = decision.getLimits().maxPendingCount();
    if (pendingCount >= limit) {
      throw new CommandException(
          cause,
          "the number of pending %s, %d, has reached the per-workflow limit of %d"
              .formatted(name, pendingCount, limit));
    }
  }

  public WorkflowTaskFailedCause getFailedCause() {
    return failedCause;
  }

  /** SDKs match this spelling, such as {@code UnhandledCommand}. */
  private static String getCauseName(WorkflowTaskFailedCause cause) {
    String name = cause.name().substring("WORKFLOW_TASK_FAILED_CAUSE_".length());
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name);
  }
}
