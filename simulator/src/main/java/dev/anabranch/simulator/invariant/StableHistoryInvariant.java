package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.server.leader.matching.CacheEvictions;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.QueryWorkflowRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The order of events that a site shows never changes, except by a branch switch. Each page of a
 * history is part of a branch that won at the site during the call and continues the previous page.
 * A whole history, a description or the answer to a query lacks nothing that had committed before
 * the call. A page from the archive is part of the branch that wins among all sites.
 */
final class StableHistoryInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final RelayLog relays;

  /** The last event of the page that returned each token, by site and token. */
  private final Map<List<Object>, HistoryEvent> lastEventsByToken = new HashMap<>();

  /** The page tokens that continue the history of a worker's task. */
  private final Set<ByteString> taskPageTokens = new HashSet<>();

  /** The workflow IDs of the eviction tasks that workers have received. */
  private final Set<String> evictionTokens = new HashSet<>();

  /** When each site last gave a worker a query of each workflow ID. */
  private final Table<String, String, Long> queryDispatchNanos = TreeBasedTable.create();

  private boolean hasArchive;

  StableHistoryInvariant(TransitionLedger ledger, RelayLog relays) {
    this.relays = relays;
    this.ledger = ledger;
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.request() instanceof GetWorkflowExecutionHistoryRequest request
        && call.response() instanceof GetWorkflowExecutionHistoryResponse page) {
      // The history of an eviction task belongs to no workflow.
      if (!evictionTokens.contains(request.getExecution().getWorkflowId())) {
        checkPage(call, request, page);
      }
    } else if (call.request() instanceof DescribeWorkflowExecutionRequest request
        && call.response() instanceof DescribeWorkflowExecutionResponse description) {
      checkDescription(call, request, description.getWorkflowExecutionInfo());
    } else if (call.request() instanceof QueryWorkflowRequest request
        && call.response() instanceof QueryWorkflowResponse answer) {
      if (answer.getQueryRejected().getStatus()
          != WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED) {
        checkQueryAnswer(call, request, TextPayloads.decodeText(answer.getQueryResult()));
      }
    } else if (call.request() instanceof UpdateNamespaceRequest request) {
      hasArchive |= !request.getSettings().getArchiveUrl().isEmpty();
    } else if (call.response() instanceof PollWorkflowTaskQueueResponse task) {
      recordTask(call, task);
    } else if (call.response() instanceof RespondWorkflowTaskCompletedResponse completion) {
      recordTask(call, completion.getWorkflowTask());
    }
  }

  private void checkPage(
      CallRecord call,
      GetWorkflowExecutionHistoryRequest request,
      GetWorkflowExecutionHistoryResponse page) {
    boolean continuesTask = taskPageTokens.contains(request.getNextPageToken());
    if (continuesTask && !page.getNextPageToken().isEmpty()) {
      taskPageTokens.add(page.getNextPageToken());
    }
    List<HistoryEvent> events = new ArrayList<>(page.getHistory().getEventsList());
    if (events.isEmpty()) {
      return;
    }
    HistoryEvent previous = lastEventsByToken.get(List.of(call.site(), request.getNextPageToken()));
    if (previous != null) {
      events.addFirst(previous);
    }
    if (!page.getNextPageToken().isEmpty()) {
      lastEventsByToken.put(List.of(call.site(), page.getNextPageToken()), events.getLast());
    }
    boolean isWhole = request.getNextPageToken().isEmpty() && page.getNextPageToken().isEmpty();
    WorkflowTree tree = ledger.getTree(request.getExecution().getWorkflowId());
    String runId = request.getExecution().getRunId();
    List<RunEvent> candidateRuns = new ArrayList<>();
    List<StoredTransition> tips =
        page.getArchived() ? List.of(tree.getWinningTip()) : listTips(call, tree);
    Predicate<String> isRequestedRun =
        runId.isEmpty() ? matchAwaitedRun(call, request, tree) : runId::equals;
    for (StoredTransition tip : tips) {
      SequencedMap<String, RunEvent> runs = tip.getRuns();
      if (isLostRun(tree, isRequestedRun.and(id -> !runs.containsKey(id)), events)) {
        return;
      }
      candidateRuns.addAll(runs.values());
    }
    verify(
        candidateRuns.stream().anyMatch(run -> containsEvents(run, events, continuesTask, isWhole)),
        "%s returned events %s to %s of %s, which no branch that won during the call has",
        call.site(),
        events.getFirst().getEventId(),
        events.getLast().getEventId(),
        tree.getWorkflowId() + " run " + runId);
  }

  /**
   * A long poll stays with the run that was current during its first call. A site that forwards
   * writes asks the active site which run that is.
   */
  private Predicate<String> matchAwaitedRun(
      CallRecord call, GetWorkflowExecutionHistoryRequest request, WorkflowTree tree) {
    return runId ->
        request.getWaitNewEvent()
            && (!request.getNextPageToken().isEmpty()
                || relays.listLookupSites(call, request.getExecution()).stream()
                    .flatMap(site -> tree.getTipsSince(site, call.startNanos()).stream())
                    .map(StoredTransition::findLastEvent)
                    .anyMatch(event -> event != null && event.getRunId().equals(runId)));
  }

  private void checkDescription(
      CallRecord call, DescribeWorkflowExecutionRequest request, WorkflowExecutionInfo info) {
    WorkflowTree tree = ledger.getTree(request.getExecution().getWorkflowId());
    boolean isCurrentRun = request.getExecution().getRunId().isEmpty();
    verify(
        listTips(call, tree).stream().anyMatch(tip -> matchesDescription(tip, info, isCurrentRun))
            || (!isCurrentRun && isArchivedRun(call, tree, info)),
        "%s describes run %s of %s as %s with %s events, as no branch that won during the call has it",
        call.site(),
        info.getExecution().getRunId(),
        tree.getWorkflowId(),
        info.getStatus(),
        info.getHistoryLength());
  }

  /** A site that has yet to receive a run describes it from the archive. */
  private boolean isArchivedRun(CallRecord call, WorkflowTree tree, WorkflowExecutionInfo info) {
    String runId = info.getExecution().getRunId();
    List<StoredTransition> tips = listTips(call, tree);
    return hasArchive
        && info.hasCloseTime()
        && (tips.isEmpty() || tips.stream().anyMatch(tip -> !tip.getRuns().containsKey(runId)))
        && tree.getWinningTip().getRuns().containsKey(runId)
        && matchesDescription(tree.getWinningTip(), info, false);
  }

  private static boolean matchesDescription(
      StoredTransition tip, WorkflowExecutionInfo info, boolean isCurrentRun) {
    String runId = info.getExecution().getRunId();
    RunEvent lastEvent = isCurrentRun ? tip.findLastEvent() : tip.getRuns().get(runId);
    if (lastEvent == null) {
      return info.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
    }
    boolean isRunning =
        info.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING
            || info.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED
            || info.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED;
    return lastEvent.getRunId().equals(runId)
        && lastEvent.getEvent().getEventId() == info.getHistoryLength()
        && lastEvent.closesRun() != isRunning;
  }

  private static List<StoredTransition> listTips(CallRecord call, WorkflowTree tree) {
    return tree.getTipsSince(call.site(), call.startNanos());
  }

  /** A run that is not on the winning branch reads as started and then terminated. */
  private static boolean isLostRun(
      WorkflowTree tree, Predicate<String> isCandidateRunId, List<HistoryEvent> events) {
    return events.size() <= 2
        && RollbackTermination.LOST_START.matchesEvent(events.getLast())
        && tree.getTransitions().stream()
            .flatMap(transition -> transition.getEvents().stream())
            .map(RunEvent::getRunId)
            .anyMatch(isCandidateRunId);
  }

  private static boolean containsEvents(
      RunEvent run, List<HistoryEvent> events, boolean continuesTask, boolean isWhole) {

    List<HistoryEvent> storedEvents =
        continuesTask ? TransientEvents.removeTransientSuffix(run, events) : events;
    if (storedEvents.isEmpty()) {
      return true;
    }
    int firstIndex = (int) storedEvents.getFirst().getEventId() - 1;
    int endIndex = firstIndex + storedEvents.size();
    long eventCount = run.getEvent().getEventId();
    return (isWhole ? endIndex == eventCount : endIndex <= eventCount)
        && run.getHistory().subList(firstIndex, endIndex).equals(storedEvents);
  }

  private void recordTask(CallRecord call, PollWorkflowTaskQueueResponse task) {
    if (!task.getNextPageToken().isEmpty()) {
      taskPageTokens.add(task.getNextPageToken());
    }
    if (CacheEvictions.isEvictionToken(task.getWorkflowExecution().getWorkflowId())) {
      evictionTokens.add(task.getWorkflowExecution().getWorkflowId());
    }
    if (task.hasQuery() || task.getQueriesCount() > 0) {
      queryDispatchNanos.put(
          task.getWorkflowExecution().getWorkflowId(), call.site(), call.endNanos());
    }
  }

  /** A standby site relays a query, so the answer reflects the site that dispatched it. */
  private void checkQueryAnswer(CallRecord call, QueryWorkflowRequest request, String answer) {
    WorkflowTree tree = ledger.getTree(request.getExecution().getWorkflowId());
    List<StoredTransition> tips = new ArrayList<>();
    queryDispatchNanos
        .row(tree.getWorkflowId())
        .forEach(
            (site, dispatchNanos) -> {
              if (dispatchNanos >= call.startNanos()) {
                tips.addAll(tree.getTipsSince(site, call.startNanos()));
              }
            });
    List<String> validAnswers = new ArrayList<>();
    for (StoredTransition tip : tips) {
      Stream.concat(
              tip.getEvents().stream().filter(RunEvent::closesRun),
              Stream.ofNullable(tip.findLastEvent()))
          .forEach(event -> validAnswers.add(String.join(",", event.getSignalPayloads())));
    }
    verify(
        validAnswers.contains(answer),
        "%s answered a query of %s with [%s], expected one of %s",
        call.site(),
        tree.getWorkflowId(),
        answer,
        validAnswers);
  }
}
