package dev.anabranch.engine.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.update.v1.Request;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The permanent IDs of inputs (R7). A prefix keeps the kinds of input apart. */
public final class InputIds {
  private static final String SIGNAL_PREFIX = "signal/";
  private static final String MESSAGE_PREFIX = "message/";
  private static final String LOST_START_PREFIX = "start/";
  private static final String LOST_RESET_PREFIX = "reset/";
  private static final String CHILD_PREFIX = "child/";
  private static final String CANCEL_PREFIX = "cancel/";
  private static final String TERMINATION_PREFIX = "terminate/";
  public static final String UPDATE_PREFIX = "update/";
  private static final String OVERRIDE_PREFIX = "override/";
  private static final String SCHEDULE_EDIT_PREFIX = "schedule/";
  private static final String BATCH_STOP_PREFIX = "batch-stop/";
  private static final String CALL_PREFIX = "call/";
  private static final String EQUAL_UPDATES_PREFIX = "equal/";
  private static final String DETACHED_CHILDREN_PREFIX = "detached/";

  private static final Set<String> CHAIN_REQUEST_PREFIXES =
      Set.of(
          UPDATE_PREFIX,
          CANCEL_PREFIX,
          TERMINATION_PREFIX,
          OVERRIDE_PREFIX,
          SCHEDULE_EDIT_PREFIX,
          BATCH_STOP_PREFIX);

  private InputIds() {}

  /** Returns false for the keys of the request table that name no input. */
  public static boolean isInput(String key) {
    return Stream.of(CALL_PREFIX, EQUAL_UPDATES_PREFIX, DETACHED_CHILDREN_PREFIX)
        .noneMatch(key::startsWith);
  }

  public static boolean isSignal(String inputId) {
    return inputId.startsWith(SIGNAL_PREFIX);
  }

  /**
   * Returns whether {@code inputId} names a client's update, cancellation, termination, versioning
   * override, change of a schedule or stop of a batch operation.
   */
  public static boolean isChainRequest(String inputId) {
    return CHAIN_REQUEST_PREFIXES.contains(inputId.substring(0, inputId.indexOf('/') + 1));
  }

  public static boolean isSignalOrMessage(String inputId) {
    return inputId.startsWith(SIGNAL_PREFIX) || inputId.startsWith(MESSAGE_PREFIX);
  }

  /** Returns whether {@code inputId} names a message or the initiation of a child. */
  public static boolean isBetweenWorkflows(String inputId) {
    return inputId.startsWith(MESSAGE_PREFIX) || inputId.startsWith(CHILD_PREFIX);
  }

  /** A run is deleted at most once, and the request has no ID of its own. */
  public static String forDeletion(String runId) {
    return "delete/" + runId;
  }

  /** The ID of an operator's change to activities, whose request has no ID of its own. */
  public static String forActivityChange(TransitionId originId) {
    return "activity/" + TransitionIds.formatId(originId);
  }

  /** The ID of a start that is a control operation, once it has rolled back. */
  public static String forLostStart(String requestId) {
    return LOST_START_PREFIX + requestId;
  }

  public static String forLostReset(String requestId) {
    return LOST_RESET_PREFIX + requestId;
  }

  /** Returns the request ID if {@code inputId} is that of a lost start or reset. */
  public static Optional<String> findStartRequestId(String inputId) {
    return Stream.of(LOST_START_PREFIX, LOST_RESET_PREFIX)
        .filter(inputId::startsWith)
        .map(prefix -> inputId.substring(prefix.length()))
        .findFirst();
  }

  public static String forSignal(String requestId) {
    return SIGNAL_PREFIX + requestId;
  }

  public static String forCancel(String requestId) {
    return CANCEL_PREFIX + requestId;
  }

  /** A run is terminated at most once, and the request has no ID of its own. */
  public static String forTermination(String runId) {
    return TERMINATION_PREFIX + runId;
  }

  /** The key of a client's termination of any run of the chain that {@code receipt} names. */
  public static String forChainTermination(InputReceipt receipt) {
    String requestId = receipt.getStartRequestId();
    return forCall("/terminate/" + (requestId.isEmpty() ? receipt.getFirstRunId() : requestId));
  }

  public static boolean isTermination(String inputId) {
    return inputId.startsWith(TERMINATION_PREFIX);
  }

  /** Update IDs are unique within a chain of runs, which {@code originRunId} identifies. */
  public static String forUpdate(String originRunId, String updateId) {
    return UPDATE_PREFIX + originRunId + "/" + updateId;
  }

  /**
   * The key under which all chains list their acceptances of updates with the ID, name and
   * arguments of {@code request}. Headers are left out, because each attempt can have its own trace
   * context.
   */
  public static String forEqualUpdates(Request request) {
    Hasher hasher = Fingerprints.createHasher();
    Fingerprints.putString(hasher, request.getMeta().getUpdateId());
    Fingerprints.putString(hasher, request.getInput().getName());
    return EQUAL_UPDATES_PREFIX
        + Fingerprints.putPayloads(hasher, request.getInput().getArgs()).hash();
  }

  /** The ID of a change of the versioning override, whose request has no ID of its own. */
  public static String forOverride(String uuid) {
    return OVERRIDE_PREFIX + uuid;
  }

  public static boolean isOverride(String inputId) {
    return inputId.startsWith(OVERRIDE_PREFIX);
  }

  public static String forScheduleEdit(String requestId) {
    return SCHEDULE_EDIT_PREFIX + requestId;
  }

  /** A batch operation is stopped at most once, and the request has no ID of its own. */
  public static String forBatchStop(String creationId) {
    return BATCH_STOP_PREFIX + creationId;
  }

  /** The ID of a message between workflows, at its target. */
  public static String forMessage(String messageId) {
    return MESSAGE_PREFIX + messageId;
  }

  /** The ID under which a parent records that it initiated a child. */
  public static String forChild(String messageId) {
    return CHILD_PREFIX + messageId;
  }

  /**
   * The ID under which the input index lists the detached children of the chain {@code startId}.
   * The index outlives the history of a deleted run.
   */
  public static String forDetachedChildren(String startId) {
    return DETACHED_CHILDREN_PREFIX + startId;
  }

  /** The key under which the request table has the result of the routed call {@code callId}. */
  public static String forCall(String callId) {
    return CALL_PREFIX + callId;
  }

  /** The inverse of {@link #forCall}. */
  public static String getCallId(String key) {
    checkArgument(key.startsWith(CALL_PREFIX), "key %s is not that of a call", key);
    return key.substring(CALL_PREFIX.length());
  }

  /** The key of a start or a reset that the state of its workflow can cease to name. */
  public static String forStart(String requestId) {
    return forCall("/start/" + requestId);
  }

  /** The key of the cancellation {@code inputId}, if its only record is a stop marker. */
  public static String forStopMarker(String inputId) {
    return forCall("/stop/" + inputId);
  }

  /**
   * The key of the failure with which {@code message} is answered. A message that a reset run sends
   * again, or whose command has rolled back and is issued again, is decided anew.
   */
  public static String forMessageFailure(WorkflowMessage message) {
    return forCall(
        "/failure/"
            + message.getSender().getRunId()
            + "/"
            + message.getId()
            + "/"
            + message.getCommandVersion());
  }

  /** The key of a pause, or of an unpause unless {@code isPause}. */
  public static String forPause(boolean isPause, String requestId) {
    return forCall((isPause ? "/pause/" : "/unpause/") + requestId);
  }

  public static String forActivityPause(String requestId) {
    return forCall("/pause-activity/" + requestId);
  }

  /**
   * Returns the input ID of a pause or an unpause whose receipt has {@code callId}, if it is one.
   */
  public static Optional<String> findPauseId(String callId) {
    return callId.startsWith("/pause/") || callId.startsWith("/unpause/")
        ? Optional.of(callId.substring(1))
        : Optional.empty();
  }

  /** {@code requestId} is never empty. An application's next call has another one. */
  public static String forUpdateWithStart(String requestId, String updateId) {
    // Doubling a leading slash keeps the key apart from those of the other kinds.
    return forCall((requestId.startsWith("/") ? "/" : "") + requestId + "/" + updateId);
  }

  /** The key of an update that the reset run {@code runId} has inherited or reapplied. */
  public static String forResetUpdate(String runId, String updateId) {
    return forCall("/reset/" + runId + "/" + updateId);
  }

  /** Returns the receipt of an input that only the chain of {@code run} may receive. */
  public static InputReceipt createChainReceipt(String inputId, RunState run) {
    String firstRequestId = run.getOrigin().getFirstRequestId();
    return InputReceipt.newBuilder()
        .setInputId(inputId)
        .setFirstRunId(Runs.getFirstRunId(run))
        .setStartRequestId(
            firstRequestId.isEmpty() ? run.getOrigin().getRequestId() : firstRequestId)
        .build();
  }

  /** Returns whether {@code run} can receive the input of {@code receipt}, a chain's receipt. */
  public static boolean isForRun(InputReceipt receipt, RunStateOrBuilder run) {
    String requestId = receipt.getStartRequestId();
    boolean isSameChain =
        Runs.getFirstRunId(run).equals(receipt.getFirstRunId())
            || (!requestId.isEmpty()
                && (requestId.equals(run.getOrigin().getRequestId())
                    || requestId.equals(run.getOrigin().getFirstRequestId())));
    return isSameChain
        && (receipt.getRunId().isEmpty() || receipt.getRunId().equals(run.getRunId()));
  }
}
