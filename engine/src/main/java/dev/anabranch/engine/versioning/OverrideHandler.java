package dev.anabranch.engine.versioning;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_OPTIONS_UPDATED;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.FieldMask;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionOptionsUpdatedEventAttributes;
import io.temporal.api.workflow.v1.VersioningOverride;
import io.temporal.api.workflow.v1.WorkflowExecutionOptions;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionOptionsRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionOptionsResponse;

/** Changes the versioning override of an open run. */
public final class OverrideHandler {
  private static final ImmutableSet<String> OVERRIDE_PATHS =
      ImmutableSet.of("versioning_override", "versioningOverride");

  private OverrideHandler() {}

  public static UpdateWorkflowExecutionOptionsResponse updateOptions(
      Decision decision, UpdateWorkflowExecutionOptionsRequest request) {
    decision.requireOpenRun(request.getWorkflowExecution().getRunId());
    changeOptions(
        decision,
        request.getWorkflowExecutionOptions(),
        request.getUpdateMask(),
        request.getIdentity());
    var response =
        UpdateWorkflowExecutionOptionsResponse.newBuilder()
            .setUpdateTime(Times.toTimestamp(decision.getTimeMillis()));
    Fields.copyIfSet(
        decision.getRun().getVersioning().getInfo().getVersioningOverride(),
        response.getWorkflowExecutionOptionsBuilder()::setVersioningOverride);
    return response.build();
  }

  /**
   * Records the override even if the run already has it, so that it supersedes a change that is
   * stranded on a losing branch.
   */
  public static void changeOptions(
      Decision decision, WorkflowExecutionOptions options, FieldMask mask, String identity) {
    decision.getLimits().checkIdLength("Identity", identity);
    if (mask.getPathsCount() == 0 || !OVERRIDE_PATHS.containsAll(mask.getPathsList())) {
      throw Errors.createInvalidArgument(
          "UpdateMask must name versioning_override and no other option: %s.", mask.getPathsList());
    }
    RunState run = decision.getRun();
    VersioningOverride override =
        VersioningOverrides.normalizeOverride(options.getVersioningOverride());
    VersioningOverrides.checkOverride(decision, override, run.getStart().getTaskQueue().getName());
    HistoryEvent.Builder event = createEvent(decision, override, identity);
    InputReceipt receipt =
        InputIds.createChainReceipt(InputIds.forOverride(decision.generateUuid()), run);
    EventBuffer.addEvent(decision, event, TransitionRecord.newBuilder().setInput(receipt));
  }

  /**
   * Gives the new reset run the override of {@code lastRun}, the run that was current. That can
   * have changed in a retry, a cron run or an earlier reset, whose events the reset does not
   * reapply.
   */
  public static void copyOverrideToResetRun(Decision decision, RunState lastRun) {
    RunState run = decision.getRun();
    VersioningOverride override = run.getVersioning().getInfo().getVersioningOverride();
    VersioningOverride lastOverride = lastRun.getVersioning().getInfo().getVersioningOverride();
    if (override.equals(lastOverride)
        || !Runs.getFirstRunId(lastRun).equals(Runs.getFirstRunId(run))) {
      return;
    }
    String queueName = run.getStart().getTaskQueue().getName();
    boolean hasSameQueue = queueName.equals(lastRun.getStart().getTaskQueue().getName());
    boolean isChanged;
    if (lastOverride.equals(VersioningOverride.getDefaultInstance())) {
      // Other overrides also end without a request: they are consumed, or are not inherited.
      boolean hasSameBase =
          lastRun.getOrigin().getBaseRunId().equals(run.getOrigin().getBaseRunId());
      isChanged =
          (override.hasPinned() && hasSameQueue) || (override.getAutoUpgrade() && hasSameBase);
    } else {
      String versionId = VersionIds.fromVersion(VersioningOverrides.getVersion(lastOverride));
      isChanged =
          hasSameQueue
              || versionId.isEmpty()
              || VersionRouter.hasWorkflowQueue(decision, versionId, queueName);
    }
    if (isChanged) {
      decision.appendEvent(createEvent(decision, lastOverride, Runs.SERVER_IDENTITY));
    }
  }

  private static HistoryEvent.Builder createEvent(
      Decision decision, VersioningOverride override, String identity) {
    var attributes =
        WorkflowExecutionOptionsUpdatedEventAttributes.newBuilder().setIdentity(identity);
    Fields.copyIfSet(override, attributes::setVersioningOverride);
    attributes.setUnsetVersioningOverride(!attributes.hasVersioningOverride());
    return decision
        .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_OPTIONS_UPDATED)
        .setWorkerMayIgnore(true)
        .setWorkflowExecutionOptionsUpdatedEventAttributes(attributes);
  }

  public static boolean isOverrideChange(HistoryEvent event) {
    var attributes = event.getWorkflowExecutionOptionsUpdatedEventAttributes();
    return attributes.hasVersioningOverride() || attributes.getUnsetVersioningOverride();
  }
}
