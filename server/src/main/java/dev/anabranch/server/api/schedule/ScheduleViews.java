package dev.anabranch.server.api.schedule;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.protocol.job.ScheduleDefinition;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.ScheduleInfo;
import io.temporal.api.schedule.v1.ScheduleListEntry;
import io.temporal.api.schedule.v1.ScheduleListInfo;
import io.temporal.api.schedule.v1.ScheduleState;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import java.util.List;

/** Builds what describe and list calls return for a schedule. */
final class ScheduleViews {
  private static final int DESCRIBED_TIME_COUNT = 10;
  private static final int LISTED_TIME_COUNT = 5;
  private static final int MAX_MATCHING_TIME_COUNT = 1_000;

  private ScheduleViews() {}

  /**
   * Two branches, and two schedules with one ID, can reach the same revision by different edits.
   */
  static ByteString getConflictToken(ScheduleEditor schedule) {
    ScheduleDefinition.Builder definition = schedule.getDefinition();
    return ByteString.copyFrom(
        Fingerprints.createHasher()
            .putLong(definition.getRevision())
            .putLong(definition.getSchedule().getState().getRemainingActions())
            .putBytes(schedule.getProgress().getUpdateOriginId().toByteArray())
            .putBytes(schedule.getProgress().getPauseOriginId().toByteArray())
            .hash()
            .asBytes());
  }

  static DescribeScheduleResponse describeSchedule(ScheduleEditor schedule, long nowMillis) {
    ScheduleDefinition definition = schedule.getDefinition().build();
    ScheduleInfo.Builder info =
        schedule.getProgress().getInfo().toBuilder()
            .setBufferSize(schedule.getProgress().getBufferedActionsCount())
            .addAllFutureActionTimes(listFutureTimes(schedule, nowMillis, DESCRIBED_TIME_COUNT));
    DescribeScheduleResponse.Builder response =
        DescribeScheduleResponse.newBuilder()
            .setSchedule(definition.getSchedule())
            .setInfo(info)
            .setConflictToken(getConflictToken(schedule));
    if (definition.getMemo().getFieldsCount() > 0) {
      response.setMemo(definition.getMemo());
    }
    if (definition.getSearchAttributes().getIndexedFieldsCount() > 0) {
      response.setSearchAttributes(definition.getSearchAttributes());
    }
    return response.build();
  }

  static ScheduleListEntry createListEntry(ScheduleEditor editor, long nowMillis) {
    ScheduleDefinition definition = editor.getDefinition().build();
    Schedule schedule = definition.getSchedule();
    ScheduleInfo info = editor.getProgress().getInfo();
    int recentCount = info.getRecentActionsCount();
    return ScheduleListEntry.newBuilder()
        .setScheduleId(definition.getScheduleId())
        .setMemo(definition.getMemo())
        .setSearchAttributes(definition.getSearchAttributes())
        .setInfo(
            ScheduleListInfo.newBuilder()
                .setSpec(schedule.getSpec())
                .setWorkflowType(schedule.getAction().getStartWorkflow().getWorkflowType())
                .setNotes(schedule.getState().getNotes())
                .setPaused(schedule.getState().getPaused())
                .addAllRecentActions(
                    info.getRecentActionsList()
                        .subList(Math.max(0, recentCount - LISTED_TIME_COUNT), recentCount))
                .addAllFutureActionTimes(listFutureTimes(editor, nowMillis, LISTED_TIME_COUNT)))
        .build();
  }

  /** Returns the times after {@code afterMillis} and up to {@code endMillis}, with jitter. */
  static List<Timestamp> listMatchingTimes(
      ScheduleEditor schedule, long afterMillis, long endMillis) {
    SpecTimes times = schedule.getTimes();
    List<Timestamp> matchingTimes =
        times.listTimes(afterMillis, endMillis, MAX_MATCHING_TIME_COUNT);
    if (times.isOverBudget()) {
      throw Errors.createInvalidArgument(
          "The schedule's spec needs too many comparisons for this range of times; %d were found. Use a shorter range.",
          matchingTimes.size());
    }
    return matchingTimes;
  }

  private static List<Timestamp> listFutureTimes(
      ScheduleEditor schedule, long nowMillis, int maxCount) {
    ScheduleState state = schedule.getDefinition().getSchedule().getState();
    long count =
        state.getLimitedActions() ? Math.clamp(state.getRemainingActions(), 0, maxCount) : maxCount;
    long afterMillis =
        schedule.isEnabled() ? schedule.getProgress().getProcessedThroughMillis() : nowMillis;
    return schedule.getTimes().listTimes(afterMillis, SpecTimes.NEVER, count);
  }
}
