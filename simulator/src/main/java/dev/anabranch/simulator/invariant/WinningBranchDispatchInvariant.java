package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.frontend.QueryToken;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.history.v1.ActivityTaskCompletedEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tasks from a losing branch are never dispatched. A site extends only its winning tip, a task is
 * what the branch of its transition scheduled, and no decision comes from a worker that has cached
 * another branch. History that a worker caches without a later check never loses (R9).
 */
final class WinningBranchDispatchInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final RelayLog relays;
  private final Set<TaskToken> deliveredTokens = new HashSet<>();
  private final List<QueryToken> cachedQueries = new ArrayList<>();

  WinningBranchDispatchInvariant(TransitionLedger ledger, RelayLog relays) {
    this.relays = relays;
    this.ledger = ledger;
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    for (StoredTransition other : transition.getTree().getTransitions()) {
      StoredTransition parent = transition.findParent();
      verify(
          !other.wasKnownBefore(transition) || (parent != null && !other.outranks(parent)),
          "%s does not extend %s, which its site stores",
          transition,
          other);
    }
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.error() == null
        && call.request() instanceof RespondActivityTaskCompletedRequest completion) {
      checkResultIsStored(call, completion);
    } else if (call.error() == null
        && call.request() instanceof RespondWorkflowTaskCompletedRequest completion) {
      checkCompletion(call, completion.getTaskToken());
    }
    for (DispatchedTask dispatch : DispatchedTask.extractTasks(call, ledger)) {
      StoredTransition start = dispatch.startTransition();
      verify(
          start.getOriginSite().equals(call.site())
              && start.getTree().getTipsSince(call.site(), call.startNanos()).stream()
                  .anyMatch(tip -> tip.descendsFrom(start)),
          "%s dispatched a task of %s, which was not on its winning branch during the call",
          call.site(),
          start);
      verify(deliveredTokens.add(dispatch.token()), "a task of %s was delivered twice", start);
      if (dispatch.task() instanceof PollActivityTaskQueueResponse task) {
        checkActivityTask(dispatch, task);
      }
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (QueryToken token : cachedQueries) {
      WorkflowTree tree = ledger.getTree(token.getWorkflowId());
      StoredTransition last = requireNonNull(tree.findTransition(token.getLastEventTransitionId()));
      verify(
          tree.getWinningTip().descendsFrom(last),
          "a worker cached %s for a query, and that transition has lost",
          last);
    }
  }

  void observeCachedQuery(PollWorkflowTaskQueueResponse task) {
    cachedQueries.add(PartitionRows.parseRow(QueryToken.parser(), task.getTaskToken()));
  }

  void observeDecision(PollWorkflowTaskQueueResponse task, List<HistoryEvent> events) {
    DispatchedTask dispatch = requireNonNull(DispatchedTask.findTask(task, ledger));
    RunEvent lastEvent = dispatch.getLastEvent();
    List<HistoryEvent> history = lastEvent.getHistory();
    List<HistoryEvent> storedEvents = TransientEvents.removeTransientSuffix(lastEvent, events);
    verify(
        storedEvents.equals(history),
        "the task of %s was decided from %s events that differ from its %s events",
        dispatch.startTransition(),
        storedEvents.size(),
        history.size());
  }

  /**
   * A branch that won at the answering site during the call ends the token's attempt with this
   * result, or has salvaged it from a branch that does. The call itself or an earlier one has
   * stored it. A by-ID token names no attempt.
   */
  private void checkResultIsStored(CallRecord call, RespondActivityTaskCompletedRequest request) {
    TaskToken token = PartitionRows.parseRow(TaskToken.parser(), request.getTaskToken());
    WorkflowTree tree = ledger.getTree(token.getWorkflowId());
    StoredTransition start = tree.findTransition(token.getStartTransitionId());
    verify(
        start == null
            || relays.listAnsweringSites(call).stream()
                .flatMap(site -> tree.getTipsSince(site, call.startNanos()).stream())
                .anyMatch(tip -> hasResult(tip, start, token, request)),
        "%s accepted a result that does not end the attempt of %s",
        call.site(),
        start);
  }

  /**
   * Returns whether the branch of {@code tip} has the attempt's result, also as a salvaged copy.
   */
  static boolean hasResult(
      StoredTransition tip,
      StoredTransition start,
      TaskToken token,
      RespondActivityTaskCompletedRequest request) {
    return findResult(tip, start, token, request).isPresent()
        || hasSalvagedResult(tip, start, token, request);
  }

  /** Returns the record of the branch of {@code tip} that ends the attempt with the result. */
  private static Optional<TransitionRecord> findResult(
      StoredTransition tip,
      StoredTransition start,
      TaskToken token,
      RespondActivityTaskCompletedRequest request) {
    return streamAttemptRecords(tip, start, token.getScheduledEventId())
        .filter(
            record ->
                getCompletion(record).getScheduledEventId() == token.getScheduledEventId()
                    && getCompletion(record).getResult().equals(request.getResult()))
        .findFirst();
  }

  /** The copy must name the transition whose own record ends the attempt with the result. */
  private static boolean hasSalvagedResult(
      StoredTransition tip,
      StoredTransition start,
      TaskToken token,
      RespondActivityTaskCompletedRequest request) {
    return tip.getBranch().stream()
        .flatMap(transition -> transition.getRecords().stream())
        .filter(copy -> copy.getStep().getSalvaged())
        .filter(copy -> getCompletion(copy).getResult().equals(request.getResult()))
        .map(copy -> tip.getTree().findTransition(copy.getStep().getResultOriginId()))
        .anyMatch(
            origin ->
                origin != null
                    && findResult(origin, start, token, request)
                        .filter(origin.getRecords()::contains)
                        .isPresent());
  }

  private static ActivityTaskCompletedEventAttributes getCompletion(TransitionRecord record) {
    return StoredTransition.getRecordedEvent(record).getActivityTaskCompletedEventAttributes();
  }

  /**
   * Returns the records from an attempt's start until it fails, or another attempt or run begins.
   */
  private static Stream<TransitionRecord> streamAttemptRecords(
      StoredTransition tip, StoredTransition start, long scheduledEventId) {
    Predicate<TransitionRecord> startsAttempt =
        record -> record.getActivityAttemptStarted().getScheduledEventId() == scheduledEventId;
    return tip.getBranch().stream()
        .dropWhile(transition -> !transition.equals(start))
        .flatMap(transition -> transition.getRecords().stream())
        .dropWhile(startsAttempt.negate())
        .skip(1)
        .takeWhile(
            record ->
                !record.hasRunStarted()
                    && !startsAttempt.test(record)
                    && record.getActivityAttemptFailed().getScheduledEventId() != scheduledEventId);
  }

  /** An accepted completion extends the branch that started its task. */
  private void checkCompletion(CallRecord call, ByteString tokenBytes) {
    TaskToken token = PartitionRows.parseRow(TaskToken.parser(), tokenBytes);
    WorkflowTree tree = ledger.getTree(token.getWorkflowId());
    StoredTransition start = tree.findTransition(token.getStartTransitionId());
    verify(
        start == null
            || tree.getTransitions().stream()
                .anyMatch(
                    transition ->
                        transition.getCommitNanos() >= call.startNanos()
                            && transition.descendsFrom(start)),
        "%s accepted the completion of a task of %s on another branch",
        call.site(),
        start);
  }

  private static void checkActivityTask(
      DispatchedTask dispatch, PollActivityTaskQueueResponse task) {
    RunEvent step = dispatch.getLastEvent().getEventById(dispatch.token().getScheduledEventId());
    var scheduled = step.getEvent().getActivityTaskScheduledEventAttributes();
    verify(
        scheduled.getActivityId().equals(task.getActivityId())
            && scheduled.getInput().equals(task.getInput()),
        "the task %s of %s differs from %s",
        task.getActivityId(),
        dispatch.startTransition(),
        step);
  }
}
