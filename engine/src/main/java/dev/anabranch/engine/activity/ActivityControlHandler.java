package dev.anabranch.engine.activity;

import com.google.protobuf.Duration;
import com.google.protobuf.FieldMask;
import com.google.protobuf.util.FieldMaskUtil;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.transition.ActivityModified;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.activity.v1.ActivityOptions;
import io.temporal.api.workflow.v1.PendingActivityInfo;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.PauseActivityResponse;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.ResetActivityResponse;
import io.temporal.api.workflowservice.v1.UnpauseActivityRequest;
import io.temporal.api.workflowservice.v1.UnpauseActivityResponse;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsResponse;
import java.util.List;

/**
 * Pauses, unpauses and resets pending activities, and changes their options. None of this enters
 * the history. A running attempt learns of a pause or a reset from its next heartbeat.
 */
public final class ActivityControlHandler {
  /** Each selected activity gets its own copy of the new options. */
  private static final int MAX_TOTAL_OPTION_BYTES = 4 << 20;

  /** Selects activities by ID, by type, or all of them. */
  private record Selector(
      String runId, String activityId, String activityType, boolean matchesAll) {
    boolean matches(PendingActivity activity) {
      return matchesAll
          || activity.getAttributes().getActivityId().equals(activityId)
          || activity.getAttributes().getActivityType().getName().equals(activityType);
    }
  }

  private ActivityControlHandler() {}

  public static PauseActivityResponse pauseActivities(
      Decision decision, PauseActivityRequest request) {
    decision.getLimits().checkIdLength("Identity", request.getIdentity());
    decision.getLimits().checkIdLength("Reason", request.getReason());
    var pause =
        PendingActivityInfo.PauseInfo.newBuilder()
            .setPauseTime(Times.toTimestamp(decision.getTimeMillis()));
    pause.getManualBuilder().setIdentity(request.getIdentity()).setReason(request.getReason());
    var selector =
        new Selector(request.getExecution().getRunId(), request.getId(), request.getType(), false);
    for (PendingActivity activity : selectActivities(decision, selector)) {
      if (!activity.hasPause()) {
        appendChange(decision, activity, ActivityModified.newBuilder().setPause(pause));
      }
    }
    return PauseActivityResponse.getDefaultInstance();
  }

  public static UnpauseActivityResponse unpauseActivities(
      Decision decision, UnpauseActivityRequest request) {
    var selector =
        new Selector(
            request.getExecution().getRunId(),
            request.getId(),
            request.getType(),
            request.getUnpauseAll());
    for (PendingActivity activity : selectActivities(decision, selector)) {
      if (activity.hasPause()) {
        // The attempt continues, so its later heartbeats must survive its end.
        boolean resetsAtOnce = Activities.isRunning(activity);
        appendChange(
            decision,
            activity,
            ActivityModified.newBuilder()
                .setUnpause(true)
                .setResetAttempts(request.getResetAttempts())
                .setResetHeartbeat(request.getResetHeartbeat() && !resetsAtOnce)
                .setClearsHeartbeatDetails(request.getResetHeartbeat() && resetsAtOnce)
                .setRetryTimeMillis(getJitteredTimeMillis(decision, request.getJitter())));
      }
    }
    return UnpauseActivityResponse.getDefaultInstance();
  }

  public static ResetActivityResponse resetActivities(
      Decision decision, ResetActivityRequest request) {
    var selector =
        new Selector(
            request.getExecution().getRunId(),
            request.getId(),
            request.getType(),
            request.getMatchAll());
    for (PendingActivity activity : selectActivities(decision, selector)) {
      ActivityModified.Builder change =
          ActivityModified.newBuilder()
              .setUnpause(!request.getKeepPaused())
              .setResetAttempts(true)
              .setResetHeartbeat(request.getResetHeartbeat())
              .setRetryTimeMillis(getJitteredTimeMillis(decision, request.getJitter()));
      if (request.getRestoreOriginalOptions() && activity.hasOriginalOptions()) {
        change.setOptions(activity.getOriginalOptions());
      }
      appendChange(decision, activity, change);
    }
    return ResetActivityResponse.getDefaultInstance();
  }

  public static UpdateActivityOptionsResponse updateOptions(
      Decision decision, UpdateActivityOptionsRequest request) {
    if (request.getRestoreOriginal() == (request.getUpdateMask().getPathsCount() > 0)) {
      throw Errors.createInvalidArgument(
          "Exactly one of UpdateMask and RestoreOriginal must be set.");
    }
    var selector =
        new Selector(
            request.getExecution().getRunId(),
            request.getId(),
            request.getType(),
            request.getMatchAll());
    FieldMask mask = parseMask(request);
    long optionBytes = 0;
    var response = UpdateActivityOptionsResponse.newBuilder();
    for (PendingActivity activity : selectActivities(decision, selector)) {
      ActivityOptions options = getUpdatedOptions(decision, activity, request, mask);
      optionBytes += options.getSerializedSize();
      if (optionBytes > MAX_TOTAL_OPTION_BYTES) {
        throw Errors.createInvalidArgument(
            "The new options of the selected activities exceed the limit of %d bytes together.",
            MAX_TOTAL_OPTION_BYTES);
      }
      ActivityModified.Builder change = ActivityModified.newBuilder().setOptions(options);
      if (activity.getInBackoff() && activity.getAttempt() > 1) {
        change.setRetryTimeMillis(
            activity.getLastFailureTimeMillis()
                + RetryPolicies.getBackoffMillis(
                    options.getRetryPolicy(), activity.getAttempt() - 1));
      }
      appendChange(decision, activity, change);
      response.setActivityOptions(options);
    }
    return response.build();
  }

  private static FieldMask parseMask(UpdateActivityOptionsRequest request) {
    // Clients send the paths in snake case or in camel case.
    FieldMask mask =
        FieldMaskUtil.fromJsonString(String.join(",", request.getUpdateMask().getPathsList()));
    if (!FieldMaskUtil.isValid(ActivityOptions.class, mask)) {
      throw Errors.createInvalidArgument(
          "UpdateMask %s names an unknown activity option.", mask.getPathsList());
    }
    return FieldMaskUtil.normalize(mask);
  }

  private static ActivityOptions getUpdatedOptions(
      Decision decision,
      PendingActivity activity,
      UpdateActivityOptionsRequest request,
      FieldMask mask) {
    ActivityOptions current = ActivityOptionsCodec.toOptions(activity.getAttributes());
    if (request.getRestoreOriginal()) {
      return activity.hasOriginalOptions() ? activity.getOriginalOptions() : current;
    }
    ActivityOptions.Builder options = current.toBuilder();
    FieldMaskUtil.merge(
        mask,
        request.getActivityOptions(),
        options,
        new FieldMaskUtil.MergeOptions()
            .setReplaceMessageFields(true)
            .setReplaceRepeatedFields(true)
            .setReplacePrimitiveFields(true));
    return ActivityOptionsCodec.normalizeOptions(decision, options);
  }

  private static List<PendingActivity> selectActivities(Decision decision, Selector selector) {
    List<PendingActivity> activities =
        decision.requireOpenRun(selector.runId()).getActivitiesList().stream()
            .filter(selector::matches)
            .toList();
    if (activities.isEmpty() && !selector.matchesAll()) {
      throw Errors.createNotFound(
          "No pending activity has the ID '%s' or the type '%s'."
              .formatted(selector.activityId(), selector.activityType()));
    }
    return activities;
  }

  private static long getJitteredTimeMillis(Decision decision, Duration jitter) {
    Times.checkNotNegative("Jitter", jitter);
    return decision.getTimeMillis()
        + decision.getContext().random().nextLong(Times.toMillis(jitter) + 1);
  }

  private static void appendChange(
      Decision decision, PendingActivity activity, ActivityModified.Builder change) {
    if (change.getUnpause() && activity.hasPause()) {
      long pauseTimeMillis = Times.toMillis(activity.getPause().getPauseTime());
      change.setPausedMillis(Math.max(0, decision.getTimeMillis() - pauseTimeMillis));
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setActivityModified(change.setScheduledEventId(activity.getScheduledEventId())));
  }
}
