package dev.anabranch.testkit.bench;

import static dev.anabranch.testkit.bench.CallRetries.callWithRetries;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes {@link Script} with the calls that a Java SDK worker makes, without the SDK's workflow
 * threads and state machines: sticky and normal polls, eager activities, and a read of the whole
 * history after a cache miss.
 */
final class ProtocolWorker implements BenchWorker {
  private static final Logger logger = LoggerFactory.getLogger(ProtocolWorker.class);
  private static final int STICKY_TIMEOUT_SECONDS = 5;
  private static final int MAX_EXCESS_COUNT = 100;

  private final SiteClient client;
  private final WorkflowServiceBlockingStub pollService;
  private final WorkflowServiceBlockingStub service;
  private final StepLedger ledger;
  private final String identity;
  private final boolean forcesCacheMisses;

  /** Recent tasks that hit the cache, minus those that missed it. */
  private final AtomicInteger excessHitCount = new AtomicInteger();

  private final TaskQueue normalQueue;
  private final StickyExecutionAttributes stickiness;
  private final Map<String, ScriptReplayer> replayersByRunId;

  /** With forced misses, runs are not evicted during a step, so latency cannot raise the share. */
  private final Map<String, ScriptReplayer> busyReplayersByRunId = new ConcurrentHashMap<>();

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService activityThreads = Executors.newVirtualThreadPerTaskExecutor();

  ProtocolWorker(int workerIndex, SiteClient client, StepLedger ledger, Settings settings) {
    this(
        workerIndex,
        client,
        client.getWorkflowService(),
        client.getWorkflowService(),
        ledger,
        settings);
  }

  /** A worker with the same {@code workerIndex} and task queue has the same sticky queue. */
  ProtocolWorker(
      int workerIndex,
      SiteClient client,
      WorkflowServiceBlockingStub pollService,
      WorkflowServiceBlockingStub service,
      StepLedger ledger,
      Settings settings) {
    this.client = client;
    this.ledger = ledger;
    this.pollService = pollService;
    this.service = service;
    stickiness = createStickiness(settings.taskQueue(), ledger.getFirstIndex() + workerIndex);
    identity = stickiness.getWorkerTaskQueue().getName();
    forcesCacheMisses = settings.forcesCacheMisses();
    normalQueue =
        TaskQueue.newBuilder()
            .setName(settings.taskQueue())
            .setKind(TaskQueueKind.TASK_QUEUE_KIND_NORMAL)
            .build();
    replayersByRunId =
        CacheBuilder.newBuilder()
            .maximumSize(settings.cacheSize())
            .<String, ScriptReplayer>build()
            .asMap();
    int pollerCount = Math.max(2, settings.pollerCount());
    PollBalancer balancer = new PollBalancer(pollerCount);
    for (int index = 0; index < pollerCount; index++) {
      startPoller(() -> pollWorkflowTask(balancer));
      startPoller(this::pollActivityTask);
    }
  }

  static StickyExecutionAttributes createStickiness(String taskQueue, int workerIndex) {
    return StickyExecutionAttributes.newBuilder()
        .setWorkerTaskQueue(
            TaskQueue.newBuilder()
                .setName(taskQueue + "-worker-" + workerIndex)
                .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
                .setNormalName(taskQueue))
        .setScheduleToStartTimeout(Durations.fromSeconds(STICKY_TIMEOUT_SECONDS))
        .build();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    // The next run on the same population would repeat a step whose result is not reported.
    MoreExecutors.shutdownAndAwaitTermination(activityThreads, Script.STEP_TIMEOUT);
  }

  private void startPoller(Runnable poll) {
    threads.execute(
        () -> {
          while (!threads.isShutdown()) {
            if (!runCalls(poll)) {
              Uninterruptibles.sleepUninterruptibly(CallRetries.RETRY_DELAY);
            }
          }
        });
  }

  /** Returns false if a call failed. The server retries a task that is not completed. */
  private boolean runCalls(Runnable calls) {
    try {
      calls.run();
      return true;
    } catch (StatusRuntimeException | RejectedExecutionException exception) {
      logger.debug("A worker call failed", exception);
      return false;
    }
  }

  private void pollWorkflowTask(PollBalancer balancer) {
    boolean isSticky = balancer.beginPoll();
    PollWorkflowTaskQueueResponse task = PollWorkflowTaskQueueResponse.getDefaultInstance();
    try {
      task =
          pollService.pollWorkflowTaskQueue(
              PollWorkflowTaskQueueRequest.newBuilder()
                  .setNamespace(client.getNamespace())
                  .setTaskQueue(isSticky ? stickiness.getWorkerTaskQueue() : normalQueue)
                  .setIdentity(identity)
                  .build());
    } finally {
      balancer.endPoll(isSticky, task.getBacklogCountHint());
    }
    if (!task.getTaskToken().isEmpty()) {
      startWorkflowTask(task);
    }
  }

  private void startWorkflowTask(PollWorkflowTaskQueueResponse task) {
    threads.execute(() -> runCalls(() -> executeWorkflowTask(task)));
  }

  private void pollActivityTask() {
    PollActivityTaskQueueResponse task =
        pollService.pollActivityTaskQueue(
            PollActivityTaskQueueRequest.newBuilder()
                .setNamespace(client.getNamespace())
                .setTaskQueue(normalQueue)
                .setIdentity(identity)
                .build());
    if (!task.getTaskToken().isEmpty()) {
      startActivityTask(task);
    }
  }

  private void executeWorkflowTask(PollWorkflowTaskQueueResponse task) {
    String runId = task.getWorkflowExecution().getRunId();
    ScriptReplayer busyReplayer = busyReplayersByRunId.remove(runId);
    ScriptReplayer replayer = busyReplayer != null ? busyReplayer : replayersByRunId.remove(runId);
    List<HistoryEvent> events = readRemainingPages(task);
    long firstEventId = events.getFirst().getEventId();
    if (replayer == null || replayer.getLastEventId() + 1 != firstEventId || forcesMiss(events)) {
      countTask(task.getPreviousStartedEventId() == 0);
      if (firstEventId != 1) {
        String workflowId = task.getWorkflowExecution().getWorkflowId();
        List<HistoryEvent> history = callWithRetries(() -> client.readHistory(workflowId, runId));
        if (history.size() < firstEventId - 1) {
          // The task is from a branch that has rolled back since.
          throw Status.ABORTED
              .withDescription(
                  "the history of %s has %d events, but its task begins at event %d"
                      .formatted(workflowId, history.size(), firstEventId))
              .asRuntimeException();
        }
        events.addAll(0, history.subList(0, (int) firstEventId - 1));
      }
      replayer = new ScriptReplayer(events.getFirst(), normalQueue.getName());
    } else {
      countTask(true);
    }
    RespondWorkflowTaskCompletedRequest completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setIdentity(identity)
            .setTaskToken(task.getTaskToken())
            .addAllCommands(replayer.runWorkflowTask(events))
            .setStickyAttributes(stickiness)
            .build();
    // Cached before the call, because the next task can overtake the response. If the call fails,
    // the next task carries the whole history, which replaces this entry.
    if (forcesCacheMisses && replayer.hasPendingActions()) {
      busyReplayersByRunId.put(runId, replayer);
    } else if (!replayer.isCompleted()) {
      replayersByRunId.put(runId, replayer);
    }
    callWithRetries(() -> service.respondWorkflowTaskCompleted(completion))
        .getActivityTasksList()
        .forEach(this::startActivityTask);
  }

  /** The busiest workflows never leave the cache, so some of their signals must find it empty. */
  private boolean forcesMiss(List<HistoryEvent> events) {
    return forcesCacheMisses
        && excessHitCount.get() > 0
        && events.stream().anyMatch(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes);
  }

  private void countTask(boolean isHit) {
    excessHitCount.updateAndGet(
        count -> Math.clamp(count + (isHit ? 1 : -1), -MAX_EXCESS_COUNT, MAX_EXCESS_COUNT));
  }

  private List<HistoryEvent> readRemainingPages(PollWorkflowTaskQueueResponse task) {
    List<HistoryEvent> events = new ArrayList<>(task.getHistory().getEventsList());
    ByteString pageToken = task.getNextPageToken();
    while (!pageToken.isEmpty()) {
      GetWorkflowExecutionHistoryRequest request =
          GetWorkflowExecutionHistoryRequest.newBuilder()
              .setNamespace(client.getNamespace())
              .setExecution(task.getWorkflowExecution())
              .setNextPageToken(pageToken)
              .build();
      GetWorkflowExecutionHistoryResponse page =
          callWithRetries(() -> service.getWorkflowExecutionHistory(request));
      events.addAll(page.getHistory().getEventsList());
      pageToken = page.getNextPageToken();
    }
    events.removeIf(event -> event.getEventId() > task.getStartedEventId());
    return events;
  }

  private void startActivityTask(PollActivityTaskQueueResponse task) {
    activityThreads.execute(() -> executeActivityTask(task));
  }

  private void executeActivityTask(PollActivityTaskQueueResponse task) {
    byte[] input = ScriptReplayer.decodePayloads(task.getInput());
    ledger.recordAttempt(input, task.getAttempt());
    byte[] result = ledger.executeStep(input);
    RespondActivityTaskCompletedRequest completion =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setIdentity(identity)
            .setTaskToken(task.getTaskToken())
            .setResult(ScriptReplayer.encodePayloads(result))
            .build();
    if (runCalls(() -> callWithRetries(() -> service.respondActivityTaskCompleted(completion)))) {
      ledger.recordAcknowledgement(result);
    }
  }
}
