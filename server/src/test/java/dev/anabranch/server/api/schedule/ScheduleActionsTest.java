package dev.anabranch.server.api.schedule;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.job.JobDefinition;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.server.api.job.Job;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ScheduleActionsTest {
  @Test
  void actionsThatAnEarlierReleaseHasReservedRemain() {
    var definition = JobDefinition.newBuilder();
    definition.getScheduleBuilder().getScheduleBuilder().getStateBuilder().setLimitedActions(true);
    var progress = JobProgress.newBuilder();
    progress.getScheduleBuilder().setReservedActionCount(2);

    ScheduleEditor schedule = new ScheduleEditor(new Job(definition.build(), progress.build()));

    assertThat(schedule.getDefinition().getSchedule().getState().getRemainingActions())
        .isEqualTo(2);
    assertThat(schedule.getProgress().getReservedActionCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, '', true", "true, '', false", "true, trigger, true"})
  void bufferedActionStopsTheRunningWorkflowOnlyIfItCanStart(
      boolean isPaused, String manualRequestId, boolean stopsWorkflow) {
    ScheduleEditor schedule =
        new ScheduleEditor(
            new Job(JobDefinition.getDefaultInstance(), JobProgress.getDefaultInstance()));
    schedule.bufferAction(1_000, 1_000, SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER, manualRequestId);
    schedule.getDefinition().getScheduleBuilder().getStateBuilder().setPaused(isPaused);

    assertThat(ScheduleActions.hasBufferedPolicy(schedule, SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER))
        .isEqualTo(stopsWorkflow);
  }
}
