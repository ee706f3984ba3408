package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static com.google.common.base.Verify.verifyNotNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.transition.ActivityModified;
import dev.anabranch.protocol.transition.Confirmation;
import dev.anabranch.protocol.transition.StepReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * An acknowledged step is committed, and a site never starts a step whose result it stores, on any
 * branch. Nor does it make its first attempt at a step whose final failure it stores, and no such
 * failure ends an attempt that its branch lacks. Two steps are the same if their runs scheduled the
 * same inputs up to them.
 */
final class SavedStepInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final Set<ByteString> committedResults = new HashSet<>();
  private final ListMultimap<Long, StoredTransition> completionsByStep =
      MultimapBuilder.hashKeys().arrayListValues().build();

  private final ListMultimap<Long, StoredTransition> failuresByStep =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final ListMultimap<Long, StoredTransition> startsByStep =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final ListMultimap<Long, StoredTransition> releasesByStep =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final ListMultimap<Long, StoredTransition> changesByStep =
      MultimapBuilder.hashKeys().arrayListValues().build();

  SavedStepInvariant(TransitionLedger ledger) {
    this.ledger = ledger;
  }

  @Override
  public void observeCall(CallRecord call) {
    for (DispatchedTask dispatch : DispatchedTask.extractTasks(call, ledger)) {
      if (dispatch.task() instanceof PollActivityTaskQueueResponse) {
        checkDelivery(call, dispatch);
      }
    }
    if (call.error() == null
        && call.request() instanceof RespondActivityTaskCompletedRequest step) {
      verify(
          committedResults.contains(step.getResult().toByteString()),
          "%s acknowledged the result %s, which no transition holds",
          call.site(),
          TextPayloads.decodeText(step.getResult()));
    }
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    for (int index = 0; index < transition.getRecords().size(); index++) {
      TransitionRecord record = transition.getRecords().get(index);
      HistoryEvent event = StoredTransition.getRecordedEvent(record);
      if (event.hasActivityTaskCompletedEventAttributes() && !record.hasInheritedEvent()) {
        var completion = event.getActivityTaskCompletedEventAttributes();
        RunEvent step = getEvent(transition, index, completion.getScheduledEventId());
        checkResult(step, completion.getResult());
        committedResults.add(completion.getResult().toByteString());
        completionsByStep.put(step.getScheduledStepsHash(), transition);
      } else if (record.hasFailedStep() && event.hasActivityTaskFailedEventAttributes()) {
        long scheduledEventId = event.getActivityTaskFailedEventAttributes().getScheduledEventId();
        RunEvent step = getEvent(transition, index, scheduledEventId);
        checkSalvagedFailure(transition, step, record.getFailedStep());
        failuresByStep.put(step.getScheduledStepsHash(), transition);
      } else if (record.hasActivityAttemptReleased()) {
        long scheduledEventId = record.getActivityAttemptReleased().getScheduledEventId();
        releasesByStep.put(
            getEvent(transition, index, scheduledEventId).getScheduledStepsHash(), transition);
      } else if (isOperatorChange(transition, record)) {
        long scheduledEventId = record.getActivityModified().getScheduledEventId();
        changesByStep.put(
            getEvent(transition, index, scheduledEventId).getScheduledStepsHash(), transition);
      } else if (record.hasActivityAttemptStarted() && !isSalvage(transition, index)) {
        long scheduledEventId = record.getActivityAttemptStarted().getScheduledEventId();
        RunEvent step = getEvent(transition, index, scheduledEventId);
        checkNotSaved(transition, step);
        checkNotFailed(transition, step);
        startsByStep.put(step.getScheduledStepsHash(), transition);
      }
    }
  }

  private void checkDelivery(CallRecord call, DispatchedTask dispatch) {
    RunEvent step = dispatch.getLastEvent().getEventById(dispatch.token().getScheduledEventId());
    for (StoredTransition completion : completionsByStep.get(step.getScheduledStepsHash())) {
      verify(
          !completion.getOriginSite().equals(call.site())
              || completion.getCommitNanos() >= call.startNanos(),
          "%s delivered %s to a call that began after %s had saved it",
          call.site(),
          step,
          completion);
    }
  }

  private void checkNotSaved(StoredTransition dispatch, RunEvent step) {
    for (StoredTransition completion : completionsByStep.get(step.getScheduledStepsHash())) {
      verify(
          !completion.wasKnownBefore(dispatch),
          "%s starts %s, although %s stores its result in %s",
          dispatch,
          step,
          dispatch.getOriginSite(),
          completion);
    }
  }

  /**
   * A branch continues with its own attempts if it has started one, or an operator has changed the
   * activity, since its fork from a failure. A released attempt does not count. A site keeps only
   * the last failure of a step, so an earlier one is superseded once an attempt has started under a
   * later version.
   */
  private void checkNotFailed(StoredTransition dispatch, RunEvent step) {
    long stepHash = step.getScheduledStepsHash();
    List<StoredTransition> starts = startsByStep.get(stepHash);
    List<StoredTransition> failures =
        failuresByStep.get(stepHash).stream()
            .filter(each -> each.wasKnownBefore(dispatch))
            .toList();
    for (StoredTransition failure : failures) {
      Predicate<StoredTransition> isLater = other -> other.getVersion() > failure.getVersion();
      Predicate<StoredTransition> isOwn =
          other -> dispatch.descendsFrom(other) && !failure.descendsFrom(other);
      verify(
          hasUnreleasedStart(dispatch, stepHash, isOwn)
              || changesByStep.get(stepHash).stream().anyMatch(isOwn)
              || (failures.stream().anyMatch(isLater) && starts.stream().anyMatch(isLater)),
          "%s starts %s, although %s stores its failure in %s",
          dispatch,
          step,
          dispatch.getOriginSite(),
          failure);
    }
  }

  /** Returns whether {@code tip} has such a start whose attempt it has not released. */
  private boolean hasUnreleasedStart(
      StoredTransition tip, long stepHash, Predicate<StoredTransition> startFilter) {
    List<StoredTransition> starts =
        startsByStep.get(stepHash).stream().filter(tip::descendsFrom).toList();
    Set<StoredTransition> releasedStarts = new HashSet<>();
    for (StoredTransition release : releasesByStep.get(stepHash)) {
      if (tip.descendsFrom(release)) {
        starts.reversed().stream()
            .filter(start -> release.descendsFrom(start) && !start.equals(release))
            .findFirst()
            .ifPresent(releasedStarts::add);
      }
    }
    return starts.stream().filter(startFilter).anyMatch(start -> !releasedStarts.contains(start));
  }

  /** A postponement sets only the retry time, and can share a control operation's transition. */
  private static boolean isOperatorChange(StoredTransition transition, TransitionRecord record) {
    return transition.getTransition().getConfirmation() != Confirmation.CONFIRMATION_UNSPECIFIED
        && !record.getActivityModified().toBuilder()
            .clearScheduledEventId()
            .clearRetryTimeMillis()
            .build()
            .equals(ActivityModified.getDefaultInstance());
  }

  /** A released attempt has reached no worker, and leaves no trace in the state. */
  private void checkSalvagedFailure(StoredTransition salvage, RunEvent step, StepReceipt receipt) {
    StoredTransition origin = salvage.getTree().findTransition(receipt.getResultOriginId());
    verify(
        origin == null
            || !hasUnreleasedStart(
                salvage, step.getScheduledStepsHash(), start -> !origin.descendsFrom(start)),
        "%s ends an attempt of %s with the failure of %s, whose branch lacks that attempt",
        salvage,
        step,
        origin);
  }

  /** A simulated worker's result starts with its input and "@". */
  private static void checkResult(RunEvent step, Payloads result) {
    String text = TextPayloads.decodeText(result);
    String input =
        TextPayloads.decodeText(
            step.getEvent().getActivityTaskScheduledEventAttributes().getInput());
    verify(
        !text.contains("@") || text.startsWith(input + "@"),
        "%s has the input %s and the result %s",
        step,
        input,
        text);
  }

  /** Returns whether the attempt in the record {@code startIndex} ends at once with a salvage. */
  private static boolean isSalvage(StoredTransition transition, int startIndex) {
    List<TransitionRecord> records = transition.getRecords();
    long eventId = records.get(startIndex).getActivityAttemptStarted().getScheduledEventId();
    return records.stream()
        .filter(record -> record.getStep().getSalvaged() || record.getFailedStep().getSalvaged())
        .map(record -> StoredTransition.getRecordedEvent(record))
        .anyMatch(
            event ->
                event.getActivityTaskCompletedEventAttributes().getScheduledEventId() == eventId
                    || event.getActivityTaskFailedEventAttributes().getScheduledEventId()
                        == eventId);
  }

  private static RunEvent getEvent(StoredTransition transition, int recordIndex, long eventId) {
    return verifyNotNull(transition.findEventBefore(recordIndex), "%s has no run", transition)
        .getEventById(eventId);
  }
}
