package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.LagWindows;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses an outcome that is reported by activity ID while a losing branch has a running attempt
 * with that generated ID and another input, or while such a branch can still arrive. The report can
 * be for either step. One instance scans one branch.
 */
final class ActivityIdConflicts {
  private static final Pattern COUNTER = Pattern.compile("[1-9]\\d{0,8}");
  private static final Pattern UUID_WITH_VERSION =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-(\\d)\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");
  private static final ImmutableSet<String> PLAIN_ENCODINGS =
      ImmutableSet.of(
          "", "binary/null", "binary/plain", "binary/protobuf", "json/plain", "json/protobuf");

  private final TaskToken token;
  private final long winningInputKey;
  private HistoryEvent lostScheduledEvent = HistoryEvent.getDefaultInstance();
  private long attemptDeadlineMillis;

  private ActivityIdConflicts(TaskToken token, long winningInputKey) {
    this.token = token;
    this.winningInputKey = winningInputKey;
  }

  /** Completes with the time until which {@code token} names two different steps, or zero. */
  static CompletableFuture<Long> readDeadline(LeaderCall call, TaskToken token) {
    if (token.getActivityId().isEmpty()) {
      return completedFuture(0L);
    }
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot -> {
              HistoryTree tree = snapshot.tree();
              PendingActivity activity =
                  Activities.findActivityById(snapshot.state().getRun(), token.getActivityId());
              if (activity == null
                  || !canBeGenerated(activity)
                  || tree.getLosingBranches().isEmpty()) {
                return completedFuture(0L);
              }
              long inputKey = Fingerprints.getInputKey(activity.getAttributes());
              return call.getPartition()
                  .readRows(call.getKey(), rows -> readLastDeadline(rows, tree, token, inputKey));
            });
  }

  /** Throws {@code FAILED_PRECONDITION} before a deadline from {@link #readDeadline}. */
  static void checkDeadline(Decision decision, TaskToken token, long deadlineMillis) {
    if (decision.getTimeMillis() < deadlineMillis) {
      throw Errors.createFailedPrecondition(
          "Activity ID %s also names a step with another input, which a rolled-back branch dispatched and which can run until %s. Report the outcome by task token.",
          token.getActivityId(), Instant.ofEpochMilli(deadlineMillis));
    }
  }

  /**
   * Throws {@code UNAVAILABLE} if the source of a failover had the run but not the activity, and
   * can have given its ID to another step. That step is taken to have the same start-to-close
   * timeout.
   */
  static void checkLagWindow(LeaderCall call, Decision decision, TaskToken token) {
    if (token.getActivityId().isEmpty()) {
      return;
    }
    RunState run = decision.getRun();
    PendingActivity activity = Activities.findActivityById(run, token.getActivityId());
    if (activity == null
        || !canBeGenerated(activity)
        || !(token.getRunId().isEmpty() || token.getRunId().equals(run.getRunId()))
        || MultiSiteSteps.isMultiSite(decision, activity.getScheduledEventId())) {
      return;
    }
    String namespaceId = decision.getContext().namespaceId();
    long runVersion = getMinStartVersion(run, token);
    long timeoutMillis = Times.toMillis(activity.getAttributes().getStartToCloseTimeout());
    LagWindows lagWindows = call.getPartition().getLagWindows();
    if (lagWindows.listAwaitedVersions(namespaceId).stream()
            .anyMatch(version -> runVersion <= version && version < activity.getScheduledVersion())
        && lagWindows.hasFailedOverWithin(namespaceId, Duration.ofMillis(timeoutMillis))) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The replication-lag window of %s is open, so the earlier site can have given activity ID %s to another step. Report the outcome by task token, or again once that site has returned or is retired, or once the activity's start-to-close timeout has passed since the failover."
              .formatted(lagWindows.describeLastFailover(namespaceId), token.getActivityId()),
          RetryAtClient.getDefaultInstance());
    }
  }

  /**
   * Returns a lower bound on the failover version that started {@code run}, or its chain if {@code
   * token} has no run ID. A reset replaces the root version, so the bound is then zero.
   */
  private static long getMinStartVersion(RunState run, TaskToken token) {
    String firstRunId = Runs.getFirstRunId(run);
    if (!token.getRunId().isEmpty() || firstRunId.equals(run.getRunId())) {
      return run.getFirstTransitionId().getFailoverVersion();
    }
    boolean wasReset = !firstRunId.equals(run.getOrigin().getLineage().getOriginRunId());
    return wasReset ? 0 : run.getOrigin().getRootVersion();
  }

  /**
   * The Java SDK generates name-based UUIDs, and the others count activities or events. Another
   * UUID can be the workflow's random number or business data, so it counts only if no codec has
   * changed the input. Any other ID is the application's name for one step.
   */
  private static boolean canBeGenerated(PendingActivity activity) {
    String activityId = activity.getAttributes().getActivityId();
    if (COUNTER.matcher(activityId).matches()) {
      return Integer.parseInt(activityId) <= activity.getScheduledEventId();
    }
    Matcher uuid = UUID_WITH_VERSION.matcher(activityId);
    return uuid.matches()
        && (uuid.group(1).equals("3")
            || activity.getAttributes().getInput().getPayloadsList().stream()
                .map(payload -> payload.getMetadataOrDefault("encoding", ByteString.EMPTY))
                .allMatch(encoding -> PLAIN_ENCODINGS.contains(encoding.toStringUtf8())));
  }

  private static long readLastDeadline(
      WorkflowRows rows, HistoryTree tree, TaskToken token, long inputKey) {
    long deadlineMillis = 0;
    for (Branch loser : tree.getLosingBranches()) {
      var scan = new ActivityIdConflicts(token, inputKey);
      rows.scanTransitions(
          loser.getRangesAfter(loser.findForkPoint(tree.getWinningBranch())), scan::addTransition);
      deadlineMillis = Math.max(deadlineMillis, scan.attemptDeadlineMillis);
    }
    return deadlineMillis;
  }

  private boolean addTransition(Transition transition) {
    Transitions.visitRecords(
        transition,
        (runId, record) -> {
          if (token.getRunId().isEmpty() || token.getRunId().equals(runId)) {
            addRecord(record, transition.getTimestampMillis());
          }
        });
    return true;
  }

  private void addRecord(TransitionRecord record, long timeMillis) {
    HistoryEvent event = EventBuffer.getNewEvent(record);
    var scheduled = event.getActivityTaskScheduledEventAttributes();
    long eventId = lostScheduledEvent.getEventId();
    if (scheduled.getActivityId().equals(token.getActivityId())
        && Fingerprints.getInputKey(scheduled) != winningInputKey) {
      lostScheduledEvent = event;
    } else if (record.hasRunStarted()) {
      lostScheduledEvent = HistoryEvent.getDefaultInstance();
    } else if (eventId != 0) {
      trackAttempt(record, eventId, timeMillis);
    }
  }

  private void trackAttempt(TransitionRecord record, long eventId, long timeMillis) {
    if (record.getActivityAttemptStarted().getScheduledEventId() == eventId) {
      var attributes = lostScheduledEvent.getActivityTaskScheduledEventAttributes();
      attemptDeadlineMillis = timeMillis + Times.toMillis(attributes.getStartToCloseTimeout());
    } else if (record.getActivityAttemptFailed().getScheduledEventId() == eventId
        || record.getActivityAttemptReleased().getScheduledEventId() == eventId
        || EventReferences.getInitiatingEventId(EventBuffer.getNewEvent(record)) == eventId) {
      attemptDeadlineMillis = 0;
    }
  }
}
