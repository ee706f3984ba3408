package dev.anabranch.server.leader.request;

/**
 * All that {@link WorkflowRequest} knows of a request.
 *
 * @param signalRequestId the request ID of a signal that a losing branch would re-inject, or empty
 * @param canTargetBeStranded false if only a control operation creates the target, so that no
 *     stranded tail has an acknowledged one
 * @param canStartRun true for a control operation that starts a run if none is open
 */
public record RequestPolicy(
    RequestDurability durability,
    RunSelector target,
    StopKind stopKind,
    String signalRequestId,
    boolean canTargetBeStranded,
    boolean canStartRun) {
  public static final RequestPolicy SINGLE_SITE =
      new RequestPolicy(
          RequestDurability.SINGLE_SITE, RunSelector.CURRENT_RUN, StopKind.NONE, "", true, false);
  public static final RequestPolicy CONTROL_OPERATION =
      forControlOperation(RunSelector.CURRENT_RUN);

  public static final RequestPolicy REPLACING_START =
      new RequestPolicy(
          RequestDurability.CONFIRMED,
          RunSelector.CURRENT_RUN,
          StopKind.REPLACEMENT,
          "",
          true,
          true);

  public static final RequestPolicy UPDATE_WITH_START =
      new RequestPolicy(
          RequestDurability.CONFIRMED, RunSelector.CURRENT_RUN, StopKind.NONE, "", true, true);

  /** A change of a schedule or a batch operation. */
  public static final RequestPolicy JOB_CHANGE =
      new RequestPolicy(
          RequestDurability.CONFIRMED, RunSelector.CURRENT_RUN, StopKind.NONE, "", false, false);

  public static final RequestPolicy JOB_READ =
      JOB_CHANGE.withDurability(RequestDurability.SINGLE_SITE);

  /** Whether the request ends its target, and therefore writes a stop marker. */
  public enum StopKind {
    NONE,
    /** A termination or deletion. */
    STOP,
    /** A request for cleanup, which the run must receive. */
    CANCELLATION,
    /** A start that terminates an open run. */
    REPLACEMENT
  }

  public static RequestPolicy forSignal(RunSelector target, String requestId) {
    return new RequestPolicy(
        RequestDurability.CONFIRMED_NOT_FOUND, target, StopKind.NONE, requestId, true, false);
  }

  public static RequestPolicy forControlOperation(RunSelector target) {
    return new RequestPolicy(RequestDurability.CONFIRMED, target, StopKind.NONE, "", true, false);
  }

  public static RequestPolicy forStop(RunSelector target) {
    return new RequestPolicy(RequestDurability.CONFIRMED, target, StopKind.STOP, "", true, false);
  }

  public static RequestPolicy forCancellation(RunSelector target) {
    return new RequestPolicy(
        RequestDurability.CONFIRMED, target, StopKind.CANCELLATION, "", true, false);
  }

  boolean isStop() {
    return stopKind == StopKind.STOP || stopKind == StopKind.CANCELLATION;
  }

  /** Returns whether the request may write to an unknown workflow without starting a run. */
  boolean permitsRollbackOfStart() {
    return !canTargetBeStranded
        || (stopKind == StopKind.STOP && target.equals(RunSelector.CURRENT_RUN));
  }

  /** Returns whether a site that lacks the current chain can refuse a retry of the request. */
  boolean requiresKnownChain() {
    return !canStartRun && !(isStop() && target.equals(RunSelector.CURRENT_RUN));
  }

  public RequestPolicy withDurability(RequestDurability newDurability) {
    return new RequestPolicy(
        newDurability, target, stopKind, signalRequestId, canTargetBeStranded, canStartRun);
  }

  boolean isConfirmed() {
    return durability == RequestDurability.CONFIRMED;
  }
}
