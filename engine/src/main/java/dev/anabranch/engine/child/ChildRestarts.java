package dev.anabranch.engine.child;

import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildStart;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/**
 * Repeats the start of a child after a loss of confirmed history. The repetition starts a child
 * that is missing, and returns the result of one that has closed.
 */
public final class ChildRestarts {
  private ChildRestarts() {}

  /** Returns the children that {@code parent} waits for, and whose start has left its outbox. */
  public static List<PendingChild> listConfirmedChildren(WorkflowState parent) {
    if (!Runs.isOpen(parent.getRun())) {
      return List.of();
    }
    return parent.getRun().getChildrenList().stream()
        .filter(child -> Outbox.findIndex(parent, child.getMessageId()) < 0)
        .toList();
  }

  /** Returns whether {@code child} has yet to send the result for the start {@code messageId}. */
  public static boolean willReportResult(WorkflowState child, String messageId) {
    return (Runs.isOpen(child.getRun())
            && child.getRun().getOrigin().getParentMessageId().equals(messageId))
        || child.getOutboxList().stream()
            .anyMatch(
                each -> each.hasChildResultEvent() && each.getChildMessageId().equals(messageId));
  }

  /** Does nothing unless the current run still waits for {@code child}. */
  public static void repeatStart(Decision decision, PendingChild child, HistoryEvent initiated) {
    if (listConfirmedChildren(decision.getState()).stream()
        .anyMatch(each -> each.getMessageId().equals(child.getMessageId()))) {
      ChildCommandHandler.enqueueStart(
          decision, child.getMessageId(), initiated, ChildStart.newBuilder());
      StateSizeLimit.checkGrowth(decision);
    }
  }
}
