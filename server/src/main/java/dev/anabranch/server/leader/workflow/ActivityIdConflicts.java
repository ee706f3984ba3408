package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.activity.ReportedOutcomes;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionRange;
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
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.LagWindows;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an outcome that is reported by activity ID while another branch can have given that ID to
 * a step with another input. The report can then be for either step. One instance scans one losing
 * branch.
 */
final class ActivityIdConflicts {
  private static final Pattern COUNTER = Pattern.compile("[1-9]\\d{0,8}");
  private static final Pattern NAME_WITH_COUNTER =
      Pattern.compile("(?:\\D*[^\\p{L}\\d])?(\\d{1,9})");
  private static final Pattern UUID_WITH_VERSION =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-(\\d)\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");
  private static final ImmutableSet<String> PLAIN_ENCODINGS =
      ImmutableSet.of(
          "", "binary/null", "binary/plain", "binary/protobuf", "json/plain", "json/protobuf");

  private final TaskToken token;
  private final Message report;
  private final long winningInputKey;
  private HistoryEvent lostScheduledEvent = HistoryEvent.getDefaultInstance();

  /** The start-to-close timeout of the lost step while an attempt is running, or else 0. */
  private long attemptTimeoutMillis;

  /** The same for each lost step that has ended with this report, which its worker can repeat. */
  private final Map<Long, Long> repeatTimeoutMillisByStepKey = new HashMap<>();

  private ActivityIdConflicts(TaskToken token, Message report, PendingActivity activity) {
    this.token = token;
    this.report = report;
    this.winningInputKey = Fingerprints.getInputKey(activity.getAttributes());
  }

  /** Completes with a check for the report's decision, which throws if there is a conflict. */
  static CompletableFuture<Consumer<Decision>> readConflicts(
      LeaderCall call, TaskToken token, Message report) {
    if (token.getActivityId().isEmpty()) {
      return completedFuture(_ -> {});
    }
    AwaitedTails tails = AwaitedTails.fromCall(call);
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot ->
                readLostTimeout(call, snapshot, token, report)
                    .thenApply(
                        timeout ->
                            decision ->
                                checkConflicts(call, decision, token, snapshot, tails, timeout)));
  }

  private static void checkConflicts(
      LeaderCall call,
      Decision decision,
      TaskToken token,
      WorkflowSnapshot snapshot,
      AwaitedTails tails,
      Duration lostTimeout) {
    PendingActivity activity = findActivity(decision.getRun(), token);
    if (activity == null) {
      return;
    }
    PendingActivity earlier = findActivity(snapshot.state().getRun(), token);
    boolean hasChanged = earlier == null || earlier.getStepKey() != activity.getStepKey();
    if (!tails.tails().containsAll(AwaitedTails.fromCall(call).tails())
        || (hasChanged && !(tails.isEmpty() && snapshot.tree().getLosingBranches().isEmpty()))) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The activity with ID %s changed during the call.".formatted(token.getActivityId()));
    }
    LagWindows lagWindows = call.getPartition().getLagWindows();
    String namespaceId = call.getKey().namespaceId();
    if (lagWindows.hasFailedOverWithin(namespaceId, lostTimeout)) {
      throw Errors.createFailedPrecondition(
          "Activity ID %s also names a step with another input, which a rolled-back branch dispatched with a start-to-close timeout of %d s. Report the outcome by task token.",
          token.getActivityId(), lostTimeout.toSeconds());
    }
    if (canTailHaveId(decision, token, activity, snapshot.tree(), tails)
        && isTailExpected(lagWindows, decision, activity)) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The replication-lag window of %s is open, so the earlier site can have given activity ID %s to another step. Report the outcome by task token%s, or again once that site has returned or is retired."
              .formatted(
                  lagWindows.describeLastFailover(namespaceId),
                  token.getActivityId(),
                  token.getRunId().isEmpty() ? " or with the run ID" : ""),
          RetryAtClient.getDefaultInstance());
    }
  }

  /**
   * Returns whether a stranded tail can have the run but not the activity. Without a run ID, that
   * can be any run, also a rival start of the workflow ID.
   */
  private static boolean canTailHaveId(
      Decision decision,
      TaskToken token,
      PendingActivity activity,
      HistoryTree tree,
      AwaitedTails tails) {
    long runVersion =
        token.getRunId().isEmpty() ? 0 : ReportSearch.getMinRunVersion(decision.getRun());
    return !tails.isEmpty()
        && (canBeGenerated(activity) || canBeCounted(activity, decision.getWorkflowId()))
        && !MultiSiteSteps.isMultiSite(decision, activity.getScheduledEventId())
        && !tails
            .selectFromVersion(runVersion)
            .selectWithout(getScheduledBound(activity, tree), tree)
            .isEmpty();
  }

  /** Returns the transition that scheduled {@code activity}, or a descendant of it. */
  private static TransitionId getScheduledBound(PendingActivity activity, HistoryTree tree) {
    TransitionId startId = activity.getStartTransitionId();
    if (Activities.isRunning(activity)
        && startId.getFailoverVersion() == activity.getScheduledVersion()) {
      return startId;
    }
    return tree.getWinningBranch().ranges().stream()
        .filter(range -> range.failoverVersion() >= activity.getScheduledVersion())
        .map(TransitionRange::getLastId)
        .findFirst()
        .orElse(tree.getWinningTipId());
  }

  /** A namespace can limit the wait for a site, but not below the timeout of a similar step. */
  private static boolean isTailExpected(
      LagWindows lagWindows, Decision decision, PendingActivity activity) {
    NamespaceSettings settings = decision.getContext().settings();
    long timeoutMillis =
        Math.max(
            Times.toMillis(settings.getUnknownWorkflowTimeout()),
            Times.toMillis(activity.getAttributes().getStartToCloseTimeout()));
    return !settings.hasUnknownWorkflowTimeout()
        || lagWindows.hasFailedOverWithin(
            decision.getContext().namespaceId(), Duration.ofMillis(timeoutMillis));
  }

  private static @Nullable PendingActivity findActivity(RunState run, TaskToken token) {
    return Runs.isOpen(run)
            && (token.getRunId().isEmpty() || token.getRunId().equals(run.getRunId()))
        ? Activities.findActivityById(run, token.getActivityId())
        : null;
  }

  /**
   * The Java SDK generates name-based UUIDs, and the others count activities or events. Another
   * UUID can be the workflow's random number or business data, so it counts only if no codec has
   * changed the input.
   */
  private static boolean canBeGenerated(PendingActivity activity) {
    String activityId = activity.getAttributes().getActivityId();
    if (COUNTER.matcher(activityId).matches()) {
      return Integer.parseInt(activityId) <= activity.getScheduledEventId();
    }
    Matcher uuid = UUID_WITH_VERSION.matcher(activityId);
    return uuid.matches() && (uuid.group(1).equals("3") || hasPlainInput(activity.getAttributes()));
  }

  /**
   * An application that numbers its steps, as in {@code step-3}, has no more of them than events. A
   * number that is part of a word, as in {@code upload-to-s3}, is no counter. A number in the
   * workflow ID is the same on every branch.
   */
  private static boolean canBeCounted(PendingActivity activity, String workflowId) {
    String activityId = activity.getAttributes().getActivityId();
    Matcher counter = NAME_WITH_COUNTER.matcher(activityId.replace(workflowId, ""));
    return counter.matches()
        && Integer.parseInt(counter.group(1)) <= activity.getScheduledEventId();
  }

  /** A codec can encode one input differently on each branch. */
  private static boolean hasPlainInput(ActivityTaskScheduledEventAttributes attributes) {
    return attributes.getInput().getPayloadsList().stream()
        .map(payload -> payload.getMetadataOrDefault("encoding", ByteString.EMPTY))
        .allMatch(encoding -> PLAIN_ENCODINGS.contains(encoding.toStringUtf8()));
  }

  /**
   * Completes with the longest timeout of the lost attempts that can have sent the report, or 0.
   */
  private static CompletableFuture<Duration> readLostTimeout(
      LeaderCall call, WorkflowSnapshot snapshot, TaskToken token, Message report) {
    HistoryTree tree = snapshot.tree();
    PendingActivity activity = findActivity(snapshot.state().getRun(), token);
    if (activity == null
        || tree.getLosingBranches().isEmpty()
        || !(canBeGenerated(activity) || hasPlainInput(activity.getAttributes()))) {
      return completedFuture(Duration.ZERO);
    }
    return call.getPartition()
        .readRows(
            call.getKey(),
            rows -> {
              long timeoutMillis = 0;
              for (Branch loser : tree.getLosingBranches()) {
                var scan = new ActivityIdConflicts(token, report, activity);
                Branch winner = tree.getWinningBranch();
                TransitionId forkId = loser.findForkPoint(winner);
                rows.scanTransitions(loser.getRangesAfter(forkId), scan::addTransition);
                if (!scan.repeatTimeoutMillisByStepKey.isEmpty()) {
                  rows.scanTransitions(winner.getRangesAfter(forkId), scan::removeSharedSteps);
                }
                timeoutMillis = Math.max(timeoutMillis, scan.getTimeoutMillis());
              }
              return Duration.ofMillis(timeoutMillis);
            });
  }

  private long getTimeoutMillis() {
    return repeatTimeoutMillisByStepKey.values().stream().reduce(attemptTimeoutMillis, Math::max);
  }

  /** A workflow that has ended the same step on the winner merely uses the ID again. */
  private boolean removeSharedSteps(Transition transition) {
    Transitions.getCompletedSteps(transition)
        .forEach(step -> repeatTimeoutMillisByStepKey.remove(step.getReceipt().getStepKey()));
    return !repeatTimeoutMillisByStepKey.isEmpty();
  }

  private boolean addTransition(Transition transition) {
    Transitions.visitRecords(
        transition,
        (runId, record) -> {
          if (token.getRunId().isEmpty() || token.getRunId().equals(runId)) {
            addRecord(transition.getId(), runId, record);
          }
        });
    return true;
  }

  private void addRecord(TransitionId id, String runId, TransitionRecord record) {
    HistoryEvent event = EventBuffer.getNewEvent(record);
    var scheduled = event.getActivityTaskScheduledEventAttributes();
    long eventId = lostScheduledEvent.getEventId();
    if (scheduled.getActivityId().equals(token.getActivityId())
        && Fingerprints.getInputKey(scheduled) != winningInputKey) {
      lostScheduledEvent = event;
    } else if (record.hasRunStarted()) {
      lostScheduledEvent = HistoryEvent.getDefaultInstance();
    } else if (eventId != 0) {
      if ((record.hasStep() || record.hasFailedStep())
          && EventReferences.getInitiatingEventId(event) == eventId) {
        CompletedStep step = Transitions.createStep(id, runId, record);
        if (ReportedOutcomes.matchesStep(report, step)) {
          repeatTimeoutMillisByStepKey.put(step.getReceipt().getStepKey(), getLostTimeoutMillis());
        }
      }
      trackAttempt(record, eventId);
    }
  }

  private void trackAttempt(TransitionRecord record, long eventId) {
    if (record.getActivityAttemptStarted().getScheduledEventId() == eventId) {
      attemptTimeoutMillis = getLostTimeoutMillis();
    } else if (record.getActivityAttemptFailed().getScheduledEventId() == eventId
        || record.getActivityAttemptReleased().getScheduledEventId() == eventId
        || EventReferences.getInitiatingEventId(EventBuffer.getNewEvent(record)) == eventId) {
      attemptTimeoutMillis = 0;
    }
  }

  private long getLostTimeoutMillis() {
    return Times.toMillis(
        lostScheduledEvent.getActivityTaskScheduledEventAttributes().getStartToCloseTimeout());
  }
}
