package dev.anabranch.testkit.check.workload;

import com.google.common.collect.Multimaps;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.testkit.check.record.Call;
import dev.anabranch.testkit.check.record.Observation;
import dev.anabranch.testkit.check.record.Observation.StepDispatch;
import dev.anabranch.testkit.check.record.Observation.WriteKind;
import dev.anabranch.testkit.check.record.SdkPayloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/** Turns the successful calls of clients and workers into observations. Thread-safe. */
public final class Recorder {
  /** Marks an event that a history read has shown although it was not stored. */
  private static final long UNSTORED_TASK_ID = -1;

  private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
  private final Map<ByteString, StepDispatch> dispatchesByToken = new ConcurrentHashMap<>();
  private final Set<LogPosition> recordedConfirmations = ConcurrentHashMap.newKeySet();
  private final RunIndex runs = new RunIndex();
  private final LongAdder unstoredEventCount = new LongAdder();

  private record LogPosition(int partitionIndex, long failoverVersion, long sequence) {}

  public List<Observation> getObservations() {
    return List.copyOf(observations);
  }

  /** Returns how many events a server marked as unstored. The observations omit them. */
  long getUnstoredEventCount() {
    return unstoredEventCount.sum();
  }

  RunIndex getRuns() {
    return runs;
  }

  void recordCall(Call call, boolean isWorker, Object request, Object response) {
    switch (response) {
      case PollWorkflowTaskQueueResponse task -> recordWorkflowTask(call, task);
      case PollActivityTaskQueueResponse task -> recordActivityTask(call, task);
      case RespondWorkflowTaskCompletedResponse completion -> {
        recordWorkflowTask(call, completion.getWorkflowTask());
        completion.getActivityTasksList().forEach(task -> recordActivityTask(call, task));
      }
      case GetWorkflowExecutionHistoryResponse page ->
          recordEvents(
              call,
              ((GetWorkflowExecutionHistoryRequest) request).getExecution(),
              page.getHistory().getEventsList(),
              isWorker,
              !isWorker && page.getNextPageToken().isEmpty());
      case DescribeWorkflowExecutionResponse description ->
          recordDescription(call, description.getWorkflowExecutionInfo());
      case DescribeNamespaceResponse namespace -> recordConfirmations(call, namespace);
      case ListWorkflowExecutionsResponse list -> recordList(call, list);
      case UpdateWorkflowExecutionResponse update -> {
        if (update.getOutcome().hasSuccess()) {
          WorkflowExecution run = update.getUpdateRef().getWorkflowExecution();
          String updateId = update.getUpdateRef().getUpdateId();
          recordWrite(call, run.getWorkflowId(), run.getRunId(), WriteKind.UPDATE, updateId);
        }
      }
      default -> recordAcknowledgement(call, request, response);
    }
  }

  void recordFailedCompletion(Call call, RespondActivityTaskCompletedRequest completion) {
    StepDispatch dispatch = dispatchesByToken.get(completion.getTaskToken());
    if (dispatch != null) {
      observations.add(
          new Observation.FailedCompletion(
              call, dispatch.workflowId(), SdkPayloads.decodeText(completion.getResult())));
    }
  }

  /** Records that a site has no history for {@code run}. */
  void recordMissingRun(Call call, WorkflowExecution run) {
    observations.add(
        new Observation.HistoryView(
            call, run.getWorkflowId(), run.getRunId(), 1, ImmutableIntArray.of(), true));
  }

  private void recordAcknowledgement(Call call, Object request, Object response) {
    switch (request) {
      case StartWorkflowExecutionRequest start -> {
        String runId = ((StartWorkflowExecutionResponse) response).getRunId();
        recordWrite(call, start.getWorkflowId(), runId, WriteKind.START, "");
      }
      case SignalWorkflowExecutionRequest signal -> {
        String inputId = SdkPayloads.decodeText(signal.getInput());
        if (!inputId.isEmpty()) {
          String workflowId = signal.getWorkflowExecution().getWorkflowId();
          recordWrite(call, workflowId, "", WriteKind.SIGNAL, inputId);
        }
      }
      case SignalWithStartWorkflowExecutionRequest signal -> {
        String runId = ((SignalWithStartWorkflowExecutionResponse) response).getRunId();
        String inputId = SdkPayloads.decodeText(signal.getSignalInput());
        recordWrite(call, signal.getWorkflowId(), runId, WriteKind.SIGNAL, inputId);
      }
      case ResetWorkflowExecutionRequest reset -> {
        String runId = ((ResetWorkflowExecutionResponse) response).getRunId();
        recordWrite(call, reset.getWorkflowExecution().getWorkflowId(), runId, WriteKind.RESET, "");
      }
      case RespondActivityTaskCompletedRequest completion -> {
        StepDispatch dispatch = dispatchesByToken.get(completion.getTaskToken());
        if (dispatch != null) {
          String result = SdkPayloads.decodeText(completion.getResult());
          observations.add(new Observation.SavedStep(call, dispatch, result));
        }
      }
      default -> {}
    }
  }

  private void recordWrite(
      Call call, String workflowId, String runId, WriteKind kind, String inputId) {
    runs.addRun(workflowId, runId);
    observations.add(new Observation.Write(call, workflowId, runId, kind, inputId));
  }

  private void recordWorkflowTask(Call call, PollWorkflowTaskQueueResponse task) {
    WorkflowExecution run = task.getWorkflowExecution();
    if (task.getStartedEventId() > 0 && !task.hasQuery()) {
      long startedMillis = Timestamps.toMillis(task.getStartedTime());
      observations.add(
          new Observation.WorkflowTask(call, run.getWorkflowId(), run.getRunId(), startedMillis));
      recordEvents(call, run, task.getHistory().getEventsList(), true, false);
    }
  }

  private void recordActivityTask(Call call, PollActivityTaskQueueResponse task) {
    if (task.getTaskToken().isEmpty()) {
      return;
    }
    StepDispatch dispatch =
        new StepDispatch(
            call,
            task.getWorkflowExecution().getWorkflowId(),
            task.getWorkflowExecution().getRunId(),
            task.getActivityId(),
            SdkPayloads.decodeText(task.getInput()),
            task.getAttempt(),
            Timestamps.toMillis(task.getScheduledTime()),
            Timestamps.toMillis(task.getStartedTime()));
    dispatchesByToken.put(task.getTaskToken(), dispatch);
    observations.add(dispatch);
  }

  private void recordEvents(
      Call call,
      WorkflowExecution run,
      List<HistoryEvent> events,
      boolean isWorker,
      boolean reachesEnd) {
    if (events.isEmpty() || run.getRunId().isEmpty()) {
      return;
    }
    runs.addRun(run.getWorkflowId(), run.getRunId());
    int storedCount = events.size();
    if (isWorker && events.getLast().hasWorkflowTaskStartedEventAttributes()) {
      // A worker's task can end with a Scheduled and a Started event that are never stored.
      storedCount = Math.max(0, storedCount - 2);
    }
    while (storedCount > 0 && events.get(storedCount - 1).getTaskId() == UNSTORED_TASK_ID) {
      unstoredEventCount.increment();
      storedCount--;
    }
    ImmutableIntArray hashes =
        ImmutableIntArray.copyOf(events.stream().limit(storedCount).mapToInt(Object::hashCode));
    observations.add(
        new Observation.HistoryView(
            call,
            run.getWorkflowId(),
            run.getRunId(),
            events.getFirst().getEventId(),
            hashes,
            reachesEnd));
  }

  private void recordDescription(Call call, WorkflowExecutionInfo info) {
    WorkflowExecution run = info.getExecution();
    runs.addRun(run.getWorkflowId(), run.getRunId());
    if (isOpen(info)) {
      observations.add(new Observation.OpenRun(call, run.getWorkflowId(), run.getRunId()));
    }
  }

  private void recordConfirmations(Call call, DescribeNamespaceResponse namespace) {
    for (PartitionStatus partition : namespace.getPartitionsList()) {
      for (LogStatus log : partition.getLogsList()) {
        int index = partition.getPartitionIndex();
        long version = log.getWatermark().getFailoverVersion();
        long sequence = log.getConfirmedSequence();
        if (recordedConfirmations.add(new LogPosition(index, version, sequence))) {
          observations.add(new Observation.Confirmation(call, index, version, sequence));
        }
      }
    }
  }

  private void recordList(Call call, ListWorkflowExecutionsResponse list) {
    List<WorkflowExecution> openRuns =
        list.getExecutionsList().stream()
            .filter(Recorder::isOpen)
            .map(WorkflowExecutionInfo::getExecution)
            .toList();
    Multimaps.index(openRuns, WorkflowExecution::getWorkflowId)
        .asMap()
        .forEach(
            (workflowId, runsOfId) -> {
              List<String> runIds = runsOfId.stream().map(WorkflowExecution::getRunId).toList();
              observations.add(new Observation.OpenRunList(call, workflowId, runIds));
            });
  }

  static boolean isOpen(WorkflowExecutionInfo info) {
    return info.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
  }
}
