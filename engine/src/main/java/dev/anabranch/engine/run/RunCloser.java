package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED;

import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.child.ParentClosePolicies;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.engine.versioning.VersionInheritance;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import io.temporal.api.workflow.v1.ResetPoints;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Closes runs, and tells the workflows that depend on them. */
public final class RunCloser {
  private RunCloser() {}

  /** Appends {@code closeEvent}, applies the parent-close policies and reports to the parent. */
  public static void closeRun(
      Decision decision, HistoryEvent.Builder closeEvent, TransitionRecord.Builder record) {
    List<PendingChild> children = decision.getRun().getChildrenList();
    decision.appendEvent(closeEvent, record);
    ParentClosePolicies.closeChildren(decision, children);
    RunState run = decision.getRun();
    if (CloseEvents.getNextRunId(run.getCloseEvent()).isEmpty()) {
      ChildResults.reportToParent(decision);
      UpdateHandler.refuseReinjectedUpdates(decision, run);
    }
  }

  public static void closeRun(Decision decision, HistoryEvent.Builder closeEvent) {
    closeRun(decision, closeEvent, TransitionRecord.newBuilder());
  }

  /**
   * Closes the run, and starts the next one unless {@code nextStart} is null.
   *
   * @param nextRunIdSetter writes the ID of the next run into {@code closeEvent}
   */
  static void closeOrReplaceRun(
      Decision decision,
      HistoryEvent.Builder closeEvent,
      WorkflowExecutionStartedEventAttributes.@Nullable Builder nextStart,
      Consumer<String> nextRunIdSetter) {
    if (nextStart == null) {
      closeRun(decision, closeEvent);
    } else {
      nextRunIdSetter.accept(decision.generateUuid());
      replaceRun(decision, closeEvent, nextStart);
    }
  }

  /** Closes the run and starts the next run of its chain, whose ID {@code closeEvent} names. */
  static void replaceRun(
      Decision decision,
      HistoryEvent.Builder closeEvent,
      WorkflowExecutionStartedEventAttributes.Builder nextStart) {
    RunState previous = decision.getRun();
    closeRun(decision, closeEvent);
    String runId = CloseEvents.getNextRunId(decision.getRun().getCloseEvent());
    VersionInheritance.passToNextRun(decision, decision.getRun(), nextStart);
    RunStarted.Builder origin =
        previous.getOrigin().toBuilder()
            .setRunId(runId)
            .clearBaseRunId()
            .clearBaseEventId()
            .clearSignalBacklog();
    origin.getLineageBuilder().setRunIndex(previous.getOrigin().getLineage().getRunIndex() + 1);
    decision.appendRecord(TransitionRecord.newBuilder().setRunStarted(origin));
    if (previous.getResetPointsCount() > 0) {
      nextStart.setPrevAutoResetPoints(
          ResetPoints.newBuilder().addAllPoints(previous.getResetPointsList()));
    }
    HistoryEvent.Builder startedEvent =
        decision
            .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_STARTED)
            .setWorkflowExecutionStartedEventAttributes(
                nextStart
                    .clearIdentity()
                    .setContinuedExecutionRunId(previous.getRunId())
                    .setOriginalExecutionRunId(runId));
    Fields.copyIfSet(previous.getUserMetadata(), startedEvent::setUserMetadata);
    decision.appendEvent(startedEvent);
    WorkflowTaskScheduler.notifyWorkflow(decision);
    UpdateHandler.carryOverUpdates(decision, previous);
  }
}
