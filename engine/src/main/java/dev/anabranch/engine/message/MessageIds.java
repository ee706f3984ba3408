package dev.anabranch.engine.message;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_TERMINATED;

import com.google.common.hash.Hasher;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Lineage;
import io.temporal.api.history.v1.HistoryEvent;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.UUID;

/**
 * Derives the IDs of messages from their content, so that a workflow that rolls back and issues a
 * command again sends the same message, whatever event ID the command gets.
 */
public final class MessageIds {
  private MessageIds() {}

  /** Returns a hash of what an Initiated event asks for. */
  public static long getFingerprint(HistoryEvent event) {
    Hasher hasher = Fingerprints.createHasher().putInt(event.getEventTypeValue());
    if (event.hasStartChildWorkflowExecutionInitiatedEventAttributes()) {
      var child = event.getStartChildWorkflowExecutionInitiatedEventAttributes();
      Fingerprints.putString(hasher, child.getWorkflowId());
      Fingerprints.putString(hasher, child.getWorkflowType().getName());
      Fingerprints.putPayloads(hasher, child.getInput());
    } else if (event.hasSignalExternalWorkflowExecutionInitiatedEventAttributes()) {
      var signal = event.getSignalExternalWorkflowExecutionInitiatedEventAttributes();
      Fingerprints.putString(hasher, signal.getWorkflowExecution().getWorkflowId());
      Fingerprints.putString(hasher, signal.getSignalName());
      Fingerprints.putPayloads(hasher, signal.getInput());
    } else {
      var cancel = event.getRequestCancelExternalWorkflowExecutionInitiatedEventAttributes();
      Fingerprints.putString(hasher, cancel.getWorkflowExecution().getWorkflowId());
    }
    return hasher.hash().asLong();
  }

  /** Returns the ID, in the form of a UUID, of the next message with {@code fingerprint}. */
  public static String getNextId(RunStateOrBuilder run, long fingerprint) {
    int repetitionCount = Collections.frequency(run.getMessageFingerprintsList(), fingerprint);
    Lineage lineage = run.getOrigin().getLineage();
    Hasher hasher =
        Fingerprints.putString(Fingerprints.createHasher(), lineage.getOriginRunId())
            .putLong(lineage.getRunIndex())
            .putLong(fingerprint)
            .putInt(repetitionCount);
    String id = UUID.nameUUIDFromBytes(hasher.hash().asBytes()).toString();
    return run.getTerminatedOrphanIdsList().contains(id) ? getReplacementId(run, id) : id;
  }

  /** Returns {@code startId}, or its replacement if an orphan with that ID has been terminated. */
  public static String getUnusedId(WorkflowState state, String startId) {
    String id = startId;
    while (state.getRun().getTerminatedOrphanIdsList().contains(id)
        || ChildModes.findUnconfirmedCommand(state, id) == CHILD_MODE_TERMINATED) {
      id = getReplacementId(state.getRun(), id);
    }
    return id;
  }

  /** Returns the ID that follows {@code messageId}, which cannot start a child again. */
  public static String getReplacementId(RunStateOrBuilder run, String messageId) {
    String id = messageId;
    do {
      id = UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8)).toString();
    } while (run.getTerminatedOrphanIdsList().contains(id));
    return id;
  }

  /** A child that is reset or rolled back closes again, and that result is another message. */
  public static String forChildResult(RunState child) {
    return child.getRunId() + "/result/" + child.getCloseEvent().getVersion();
  }

  /**
   * The ID of the message that applies the parent-close policy to a child. A reset parent closes
   * again, and its child can have been reset too, so that is another message.
   */
  public static String forParentClose(RunState parent, String startMessageId) {
    boolean isReset = !parent.getOrigin().getBaseRunId().isEmpty();
    return startMessageId + "/close" + (isReset ? "/" + parent.getRunId() : "");
  }

  public static String forModeCommand(String startId) {
    return startId + "/mode";
  }

  /** The ID of the message that reports that a rollback has ended a child. */
  public static String forLostChild(String startMessageId) {
    return startMessageId + "/lost";
  }
}
