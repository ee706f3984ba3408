package dev.anabranch.simulator.worker;

import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.HistoryPages;
import dev.anabranch.simulator.client.RequestFactory;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.QueryResultType;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.query.v1.WorkflowQueryResult;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs workflow tasks and queries against a cache of runs. Like an SDK, it keys the cache by run
 * ID, compares only event IDs, and evicts a run when a task fails or its completion is refused.
 */
final class WorkflowExecutor {
  private static final long MAX_TASK_NANOS = 10_000_000;

  /** Outlasts a forced failover and the eviction that follows it. */
  private static final long MAX_QUERY_DELAY_NANOS = 16_000_000_000L;

  private final WorkerContext context;
  private final WorkerOptions options;
  private final String identity;
  private final ApiChannel channel;
  private final ActivityExecutor activityExecutor;
  private final SplittableRandom random;
  private final SequencedMap<String, ScriptedRun> cachedRuns = new LinkedHashMap<>();

  /** For each run ID, completes when the worker has finished the run's queued tasks. */
  private final Map<String, CompletableFuture<Boolean>> runLocks = new HashMap<>();

  private double taskFailureProbability;
  private double queryDelayProbability;
  private double evictionProbability;
  private Supplier<ApiChannel> historyChannels;

  WorkflowExecutor(
      WorkerContext context,
      WorkerOptions options,
      String identity,
      ApiChannel channel,
      ActivityExecutor activityExecutor) {
    this.context = context;
    this.options = options;
    this.identity = identity;
    this.channel = channel;
    this.historyChannels = () -> channel;
    this.activityExecutor = activityExecutor;
    this.random = context.scheduler().splitRandom();
  }

  void setTaskFailureProbability(double probability) {
    taskFailureProbability = probability;
  }

  TaskQueue getStickyQueue() {
    return TaskQueue.newBuilder()
        .setName(identity + "-sticky")
        .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
        .setNormalName(RequestFactory.TASK_QUEUE.getName())
        .build();
  }

  /** Makes this fraction of the query tasks wait, so that later tasks of the run overtake them. */
  void setQueryDelayProbability(double probability) {
    queryDelayProbability = probability;
  }

  void setHistoryChannels(Supplier<ApiChannel> channels) {
    historyChannels = channels;
  }

  void setEvictionProbability(double probability) {
    evictionProbability = probability;
  }

  void executeTask(PollWorkflowTaskQueueResponse task) {
    if (task.hasQuery() && random.nextDouble() < queryDelayProbability) {
      long delayNanos = random.nextLong(MAX_QUERY_DELAY_NANOS);
      context.scheduler().scheduleNanos(delayNanos, () -> enqueueTask(task));
    } else {
      enqueueTask(task);
    }
  }

  private void enqueueTask(PollWorkflowTaskQueueResponse task) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    CompletableFuture<Boolean> previous = runLocks.put(getRunId(task), completion);
    Runnable start = () -> loadRun(task, () -> completion.complete(true));
    long durationNanos = random.nextLong(MAX_TASK_NANOS);
    Futures.runOnSuccess(
        previous == null ? CompletableFuture.completedFuture(true) : previous,
        () -> context.scheduler().scheduleNanos(durationNanos, start));
  }

  private void loadRun(PollWorkflowTaskQueueResponse task, Runnable releaseRun) {
    ScriptedRun cachedRun = cachedRuns.remove(getRunId(task));
    List<HistoryEvent> firstPage = task.getHistory().getEventsList();
    boolean ignoresLoadFailure = cachedRun == null && options.sdk() == WorkerOptions.Sdk.OLD_CORE;
    Runnable failLoad = ignoresLoadFailure ? releaseRun : () -> failTask(task, releaseRun);
    if (firstPage.isEmpty() && !task.hasQuery()) {
      failLoad.run();
      return;
    }
    boolean isFullHistory = !firstPage.isEmpty() && firstPage.getFirst().getEventId() == 1;
    boolean usesCache = !isFullHistory || options.sdk() != WorkerOptions.Sdk.JAVA;
    ScriptedRun run =
        cachedRun != null && usesCache
            ? cachedRun
            : new ScriptedRun(context.scripts(), task.getWorkflowExecution().getWorkflowId());
    boolean isCacheMiss = cachedRun == null && !isFullHistory;
    context
        .scheduler()
        .handleOutcome(
            readEvents(task, isCacheMiss),
            events -> {
              boolean isReplayed = applyEvents(task, run, events);
              if (isCacheMiss && options.sdk() != WorkerOptions.Sdk.JAVA) {
                isReplayed = appendTaskEvents(task, run, events);
              }
              if (!isReplayed) {
                failTask(task, releaseRun);
              } else if (task.hasQuery()) {
                answerQuery(task, run, releaseRun);
              } else if (random.nextDouble() < taskFailureProbability) {
                failTask(task, releaseRun);
              } else {
                completeTask(task, run, releaseRun);
              }
            },
            _ -> failLoad.run());
  }

  private CompletableFuture<List<HistoryEvent>> readEvents(
      PollWorkflowTaskQueueResponse task, boolean isCacheMiss) {
    var request = context.requests().createHistoryRequest(task.getWorkflowExecution());
    List<HistoryEvent> firstPage = task.getHistory().getEventsList();
    if (isCacheMiss) {
      return fetchEvents(request);
    }
    if (task.getNextPageToken().isEmpty()) {
      return CompletableFuture.completedFuture(firstPage);
    }
    return fetchEvents(request.toBuilder().setNextPageToken(task.getNextPageToken()).build())
        .thenApply(events -> Stream.concat(firstPage.stream(), events.stream()).toList());
  }

  private CompletableFuture<List<HistoryEvent>> fetchEvents(
      GetWorkflowExecutionHistoryRequest request) {
    return HistoryPages.readEvents(historyChannels.get(), channel, request);
  }

  /**
   * Core appends the events of the task to {@code fetchedEvents}. If a later version has superseded
   * a workflow task's branch, they need not fit, and Core fails the task and evicts the run. Any
   * other mismatch fails the simulation. The events of a query task never lose (R9).
   */
  private static boolean appendTaskEvents(
      PollWorkflowTaskQueueResponse task, ScriptedRun run, List<HistoryEvent> fetchedEvents) {
    List<HistoryEvent> taskEvents = task.getHistory().getEventsList();
    try {
      return applyEvents(task, run, taskEvents);
    } catch (IllegalStateException mismatch) {
      if (!task.hasQuery()
          && taskEvents.stream().anyMatch(event -> isSuperseded(event, fetchedEvents))) {
        return false;
      }
      throw mismatch;
    }
  }

  private static boolean isSuperseded(HistoryEvent taskEvent, List<HistoryEvent> events) {
    return events.stream()
        .anyMatch(
            event ->
                event.getEventId() <= taskEvent.getEventId()
                    && event.getVersion() > taskEvent.getVersion());
  }

  /** Returns false if the events have a gap or end before the task's Started event. */
  private static boolean applyEvents(
      PollWorkflowTaskQueueResponse task, ScriptedRun run, List<HistoryEvent> events) {
    for (HistoryEvent event : events) {
      long expectedEventId = run.getEvents().size() + 1L;
      if (event.getEventId() > expectedEventId) {
        return false;
      }
      if (event.getEventId() == expectedEventId
          && (task.hasQuery() || expectedEventId <= task.getStartedEventId())) {
        run.applyEvent(event);
      }
    }
    return run.getEvents().size() >= task.getStartedEventId();
  }

  private void completeTask(
      PollWorkflowTaskQueueResponse task, ScriptedRun run, Runnable releaseRun) {
    List<Command> commands = decideCommands(task, run);
    context
        .scheduler()
        .handleOutcome(
            channel.callWithRetries(
                WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
                createCompletion(task, run, commands)),
            response -> {
              context.listener().observeDecision(task, run.getEvents());
              if (response.getResetHistoryEventId() == 0
                  && commands.stream().noneMatch(WorkflowExecutor::closesRun)) {
                cacheRun(task, run);
              }
              response.getActivityTasksList().forEach(activityExecutor::executeTask);
              if (response.getWorkflowTask().getTaskToken().isEmpty()) {
                releaseRun.run();
              } else {
                loadRun(response.getWorkflowTask(), releaseRun);
              }
            },
            _ -> releaseRun.run());
  }

  /** Only a cancellation closes a run while the activity of an update is running. */
  private List<Command> decideCommands(PollWorkflowTaskQueueResponse task, ScriptedRun run) {
    ActivityUpdates updates = run.getUpdates();
    List<Command> activities =
        task.getMessagesList().stream()
            .filter(Commands::runsActivity)
            .map(
                update -> updates.createActivity(update.getProtocolInstanceId(), options.isEager()))
            .toList();
    boolean canClose = activities.isEmpty() && !updates.hasRunningActivity();
    return Stream.concat(activities.stream(), run.decideCommands(options.isEager()).stream())
        .filter(
            command ->
                canClose
                    || !closesRun(command)
                    || command.hasCancelWorkflowExecutionCommandAttributes())
        .toList();
  }

  private RespondWorkflowTaskCompletedRequest createCompletion(
      PollWorkflowTaskQueueResponse task, ScriptedRun run, List<Command> commands) {
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(context.getNamespace())
            .setTaskToken(task.getTaskToken())
            .setIdentity(identity)
            .setDeploymentOptions(options.getDeploymentOptions())
            .setVersioningBehavior(options.behavior())
            .setReturnNewWorkflowTask(options.isEager());
    task.getMessagesList().forEach(message -> Commands.addUpdateReply(message, request));
    run.getUpdates().addCompletions(request);
    request.addAllCommands(commands);
    for (String queryId : task.getQueriesMap().keySet()) {
      request.putQueryResults(
          queryId,
          WorkflowQueryResult.newBuilder()
              .setResultType(QueryResultType.QUERY_RESULT_TYPE_ANSWERED)
              .setAnswer(run.getResult())
              .build());
    }
    if (options.cacheSize() > 0) {
      request.setStickyAttributes(
          StickyExecutionAttributes.newBuilder()
              .setWorkerTaskQueue(getStickyQueue())
              .setScheduleToStartTimeout(Durations.fromSeconds(2)));
    }
    return request.build();
  }

  /**
   * A run that was replayed only for a query enters the cache too. The reply is sent once. Java
   * holds the run until the reply has ended, and evicts it if that fails. Core does neither.
   */
  private void answerQuery(
      PollWorkflowTaskQueueResponse task, ScriptedRun run, Runnable releaseRun) {
    var request =
        startQueryReply(task)
            .setCompletedType(QueryResultType.QUERY_RESULT_TYPE_ANSWERED)
            .setQueryResult(run.getResult())
            .build();
    var method = WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod();
    var reply = channel.call(method, request, ApiChannel.CALL_TIMEOUT);
    Runnable keepRun =
        () -> {
          cacheRun(task, run);
          releaseRun.run();
        };
    if (options.sdk() == WorkerOptions.Sdk.JAVA) {
      context.scheduler().handleOutcome(reply, _ -> keepRun.run(), _ -> releaseRun.run());
    } else {
      context.listener().observeCachedQuery(task);
      keepRun.run();
    }
  }

  private void failTask(PollWorkflowTaskQueueResponse task, Runnable releaseRun) {
    String message = "the worker could not run the task";
    if (task.hasQuery()) {
      var request =
          startQueryReply(task)
              .setCompletedType(QueryResultType.QUERY_RESULT_TYPE_FAILED)
              .setErrorMessage(message)
              .build();
      channel.sendCallWithRetries(
          WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod(), request);
    } else if (task.getAttempt() <= 1 || options.sdk() != WorkerOptions.Sdk.JAVA) {
      var request =
          RespondWorkflowTaskFailedRequest.newBuilder()
              .setNamespace(context.getNamespace())
              .setTaskToken(task.getTaskToken())
              .setIdentity(identity)
              .setCause(
                  WorkflowTaskFailedCause
                      .WORKFLOW_TASK_FAILED_CAUSE_WORKFLOW_WORKER_UNHANDLED_FAILURE)
              .setFailure(Failure.newBuilder().setMessage(message))
              .build();
      channel.sendCallWithRetries(
          WorkflowServiceGrpc.getRespondWorkflowTaskFailedMethod(), request);
    }
    releaseRun.run();
  }

  private RespondQueryTaskCompletedRequest.Builder startQueryReply(
      PollWorkflowTaskQueueResponse task) {
    return RespondQueryTaskCompletedRequest.newBuilder()
        .setNamespace(context.getNamespace())
        .setTaskToken(task.getTaskToken());
  }

  private void cacheRun(PollWorkflowTaskQueueResponse task, ScriptedRun run) {
    if (evictionProbability > 0 && random.nextDouble() < evictionProbability) {
      return;
    }
    cachedRuns.putLast(getRunId(task), run);
    if (cachedRuns.size() > options.cacheSize()) {
      cachedRuns.pollFirstEntry();
    }
  }

  private static boolean closesRun(Command command) {
    return command.hasCompleteWorkflowExecutionCommandAttributes()
        || command.hasFailWorkflowExecutionCommandAttributes()
        || command.hasCancelWorkflowExecutionCommandAttributes()
        || command.hasContinueAsNewWorkflowExecutionCommandAttributes();
  }

  private static String getRunId(PollWorkflowTaskQueueResponse task) {
    return task.getWorkflowExecution().getRunId();
  }
}
