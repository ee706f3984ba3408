package dev.anabranch.engine.state;

import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;

/** The permanent IDs of inputs (R7). A prefix keeps the kinds of input apart. */
public final class InputIds {
  private InputIds() {}

  public static String forSignal(String requestId) {
    return "signal/" + requestId;
  }

  public static String forCancel(String requestId) {
    return "cancel/" + requestId;
  }

  /** A run is terminated at most once, and the request has no ID of its own. */
  public static String forTermination(String runId) {
    return "terminate/" + runId;
  }

  /** Update IDs are unique within a chain of runs, which {@code originRunId} identifies. */
  public static String forUpdate(String originRunId, String updateId) {
    return "update/" + originRunId + "/" + updateId;
  }

  /** The ID of a message between workflows, at its target. */
  public static String forMessage(String messageId) {
    return "message/" + messageId;
  }

  /** The ID under which a parent records that it initiated a child. */
  public static String forChild(String messageId) {
    return "child/" + messageId;
  }

  /** Returns the receipt of an input that only the chain of {@code run} may receive. */
  public static InputReceipt createChainReceipt(String inputId, RunState run) {
    return InputReceipt.newBuilder()
        .setInputId(inputId)
        .setFirstRunId(Runs.getFirstRunId(run))
        .build();
  }
}
