package dev.anabranch.engine.state;

/** The workflow IDs of the runs in which the server stores its own records. */
public final class ReservedIds {
  /** The prefix of every reserved workflow ID. */
  public static final String PREFIX = "temporal-sys-";

  private ReservedIds() {}

  /** Throws {@code INVALID_ARGUMENT} if {@code workflowId} starts with {@link #PREFIX}. */
  public static void checkNotReserved(String workflowId) {
    if (workflowId.startsWith(PREFIX)) {
      throw Errors.createInvalidArgument(
          "WorkflowId '%s' is reserved: only the server writes to IDs that start with '%s'.",
          workflowId, PREFIX);
    }
  }
}
