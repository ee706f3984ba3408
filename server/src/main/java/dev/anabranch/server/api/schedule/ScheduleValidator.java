package dev.anabranch.server.api.schedule;

import dev.anabranch.engine.run.StartRequests;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePolicies;
import io.temporal.api.workflow.v1.NewWorkflowExecutionInfo;
import java.time.Duration;
import java.time.Instant;

/** Validates a schedule from a request, and fills in its defaults. */
final class ScheduleValidator {
  private static final Duration DEFAULT_CATCH_UP_WINDOW = Duration.ofDays(365);
  private static final Duration MIN_CATCH_UP_WINDOW = Duration.ofSeconds(10);

  private ScheduleValidator() {}

  /** Returns the schedule as it is stored, or throws {@code INVALID_ARGUMENT}. */
  static Schedule normalizeSchedule(NamespaceRecord namespace, Schedule schedule) {
    Schedule.Builder normalized =
        schedule.toBuilder()
            .setSpec(SpecNormalizer.normalizeSpec(schedule.getSpec()))
            .setPolicies(normalizePolicies(schedule.getPolicies()))
            .setState(schedule.getState());
    NewWorkflowExecutionInfo workflow = schedule.getAction().getStartWorkflow();
    checkWorkflow(workflow);
    if (workflow.hasSearchAttributes()) {
      normalized
          .getActionBuilder()
          .getStartWorkflowBuilder()
          .setSearchAttributes(
              SearchAttributeTypes.validateAttributes(namespace, workflow.getSearchAttributes()));
    }
    return normalized.build();
  }

  private static void checkWorkflow(NewWorkflowExecutionInfo workflow) {
    if (!workflow.getCronSchedule().isEmpty()) {
      throw Errors.createInvalidArgument("A scheduled workflow must not have a CronSchedule.");
    }
    StartRequests.checkRequest(
        ScheduledWorkflows.createStartRequest(workflow, Instant.EPOCH).build(),
        WorkflowLimits.DEFAULTS);
  }

  private static SchedulePolicies normalizePolicies(SchedulePolicies policies) {
    SchedulePolicies.Builder normalized = policies.toBuilder();
    if (policies.getOverlapPolicy() == ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_UNSPECIFIED
        || policies.getOverlapPolicy() == ScheduleOverlapPolicy.UNRECOGNIZED) {
      normalized.setOverlapPolicy(ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP);
    }
    long windowMillis = Times.toMillis(policies.getCatchupWindow());
    return normalized
        .setCatchupWindow(
            Times.toDuration(
                windowMillis == 0
                    ? DEFAULT_CATCH_UP_WINDOW.toMillis()
                    : Math.max(windowMillis, MIN_CATCH_UP_WINDOW.toMillis())))
        .build();
  }
}
