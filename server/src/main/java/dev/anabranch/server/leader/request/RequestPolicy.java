package dev.anabranch.server.leader.request;

/**
 * All that {@link WorkflowRequest} knows of a request.
 *
 * @param signalRequestId the request ID of a signal that a losing branch would re-inject, or empty
 * @param canTargetBeStranded false if only a control operation creates the target, so that no
 *     stranded tail has an acknowledged one
 */
public record RequestPolicy(
    RequestDurability durability,
    RunSelector target,
    StopKind stopKind,
    String signalRequestId,
    boolean canTargetBeStranded) {
  public static final RequestPolicy SINGLE_SITE =
      new RequestPolicy(
          RequestDurability.SINGLE_SITE, RunSelector.CURRENT_RUN, StopKind.NONE, "", true);
  public static final RequestPolicy CONTROL_OPERATION =
      forControlOperation(RunSelector.CURRENT_RUN);

  public static final RequestPolicy REPLACING_START =
      new RequestPolicy(
          RequestDurability.CONFIRMED, RunSelector.CURRENT_RUN, StopKind.REPLACEMENT, "", true);

  /** A change of a schedule or a batch operation. */
  public static final RequestPolicy JOB_CHANGE =
      new RequestPolicy(
          RequestDurability.CONFIRMED, RunSelector.CURRENT_RUN, StopKind.NONE, "", false);

  public static final RequestPolicy JOB_READ =
      JOB_CHANGE.withDurability(RequestDurability.SINGLE_SITE);

  /** Whether the request ends its target, and therefore writes a stop marker. */
  public enum StopKind {
    NONE,
    /** A termination, cancellation or deletion. */
    STOP,
    /** A start that terminates an open run. */
    REPLACEMENT
  }

  public static RequestPolicy forSignal(RunSelector target, String requestId) {
    return new RequestPolicy(
        RequestDurability.CONFIRMED_NOT_FOUND, target, StopKind.NONE, requestId, true);
  }

  public static RequestPolicy forControlOperation(RunSelector target) {
    return new RequestPolicy(RequestDurability.CONFIRMED, target, StopKind.NONE, "", true);
  }

  public static RequestPolicy forStop(RunSelector target) {
    return new RequestPolicy(RequestDurability.CONFIRMED, target, StopKind.STOP, "", true);
  }

  public RequestPolicy withDurability(RequestDurability newDurability) {
    return new RequestPolicy(newDurability, target, stopKind, signalRequestId, canTargetBeStranded);
  }

  boolean isConfirmed() {
    return durability == RequestDurability.CONFIRMED;
  }
}
