package dev.anabranch.simulator.client;

import com.google.protobuf.Message;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.schedule.v1.TriggerImmediatelyRequest;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.DeleteScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StopBatchOperationRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Creates the requests that change schedules and batches. Each has a unique note, which identifies
 * its effect in a transition whatever the encoding of the job is.
 */
public record JobRequests(RequestFactory requests) {
  private static final Pattern NOTE_PATTERN = Pattern.compile("<request-\\w+-\\d+>");

  /** Returns the notes that occur anywhere in {@code message}. */
  public static List<String> extractNotes(Message message) {
    String content = message.toByteString().toString(StandardCharsets.ISO_8859_1);
    return NOTE_PATTERN.matcher(content).results().map(MatchResult::group).toList();
  }

  /** Returns an update to the schedule of {@code creation}, with its request ID. */
  public UpdateScheduleRequest createScheduleUpdate(CreateScheduleRequest creation) {
    Schedule.Builder schedule = creation.getSchedule().toBuilder();
    schedule.getStateBuilder().setNotes(createNote());
    return UpdateScheduleRequest.newBuilder()
        .setNamespace(requests.getNamespace())
        .setScheduleId(creation.getScheduleId())
        .setSchedule(schedule)
        .setRequestId(creation.getRequestId())
        .build();
  }

  public PatchScheduleRequest createSchedulePause(String scheduleId, boolean isPaused) {
    SchedulePatch.Builder patch = SchedulePatch.newBuilder();
    return createPatch(
        scheduleId, isPaused ? patch.setPause(createNote()) : patch.setUnpause(createNote()));
  }

  /** A trigger has no note. */
  public PatchScheduleRequest createScheduleTrigger(String scheduleId) {
    return createPatch(
        scheduleId,
        SchedulePatch.newBuilder()
            .setTriggerImmediately(TriggerImmediatelyRequest.getDefaultInstance()));
  }

  public DeleteScheduleRequest createScheduleDeletion(String scheduleId) {
    return DeleteScheduleRequest.newBuilder()
        .setNamespace(requests.getNamespace())
        .setScheduleId(scheduleId)
        .build();
  }

  /** The caller adds the operation and its targets. */
  public StartBatchOperationRequest.Builder createBatch() {
    return StartBatchOperationRequest.newBuilder()
        .setNamespace(requests.getNamespace())
        .setJobId(requests.createRequestId())
        .setReason(createNote());
  }

  public StopBatchOperationRequest createBatchStop(String jobId) {
    return StopBatchOperationRequest.newBuilder()
        .setNamespace(requests.getNamespace())
        .setJobId(jobId)
        .setReason("simulated stop")
        .build();
  }

  private PatchScheduleRequest createPatch(String scheduleId, SchedulePatch.Builder patch) {
    return PatchScheduleRequest.newBuilder()
        .setNamespace(requests.getNamespace())
        .setScheduleId(scheduleId)
        .setPatch(patch)
        .setRequestId(requests.createRequestId())
        .build();
  }

  private String createNote() {
    return "<" + requests.createRequestId() + ">";
  }
}
