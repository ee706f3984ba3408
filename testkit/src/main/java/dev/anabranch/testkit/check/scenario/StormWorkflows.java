package dev.anabranch.testkit.check.scenario;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.check.workload.SiteConnections;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.StatusRuntimeException;
import io.temporal.api.command.v1.CancelTimerCommandAttributes;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.StartTimerCommandAttributes;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;

/**
 * The many workflows of a storm, driven at the protocol level. Their histories grow by timers that
 * are started and cancelled in the same workflow task: a rebuild must apply each such event, and
 * thousands cost one call.
 */
final class StormWorkflows implements AutoCloseable {
  static final String LIVE_SIGNAL_PREFIX = "live-";

  private static final String NAME = "storm";
  private static final TaskQueue TASK_QUEUE = TaskQueue.newBuilder().setName(NAME).build();
  private static final int MAX_TIMERS_PER_TASK = 250;
  private static final int POLLERS_PER_NODE = 64;
  private static final int SIGNAL_CONCURRENCY = 192;
  private static final int READ_CONCURRENCY = 768;
  private static final int TAIL_EVENT_COUNT = 24;
  private static final Duration GROWTH_TIMEOUT = Duration.ofHours(1);

  private final SiteConnections connections;
  private final int workflowCount;
  private final Map<String, Integer> remainingTimerCounts = new ConcurrentHashMap<>();
  private final StormSteps steps = new StormSteps();
  private final Multiset<String> liveSignalCounts = ConcurrentHashMultiset.create();
  private final ExecutorService pollers = Executors.newVirtualThreadPerTaskExecutor();

  StormWorkflows(SiteConnections connections, int workflowCount) {
    this.connections = connections;
    this.workflowCount = workflowCount;
    for (SiteClient client : connections.getAllClients()) {
      for (int index = 0; index < POLLERS_PER_NODE; index++) {
        pollers.execute(() -> repeatPoll(() -> runNextTask(client)));
        pollers.execute(() -> repeatPoll(() -> steps.runNextStep(client)));
      }
    }
  }

  StormSteps getSteps() {
    return steps;
  }

  /** {@code signalName} must start with {@link #LIVE_SIGNAL_PREFIX}. */
  Object sendLiveSignal(SiteClient client, String workflowId, String signalName) {
    Object response = sendSignal(client, workflowId, signalName);
    liveSignalCounts.add(workflowId);
    return response;
  }

  /** Waits until no live signal is buffered behind a workflow task at {@code site}. */
  void waitForLiveTasks(String site) throws IOException {
    Parallel.runForEach(
        List.copyOf(liveSignalCounts.elementSet()),
        SIGNAL_CONCURRENCY,
        workflowId ->
            Polling.waitUntil(
                "the last workflow task of " + workflowId,
                GROWTH_TIMEOUT,
                () -> !connections.callSite(site, client -> hasTask(client, workflowId))));
  }

  /** Signals each workflow at {@code site}, and waits until it has added its timers. */
  void signalAll(String site, String signalName, IntUnaryOperator timerCountOfIndex)
      throws IOException {
    Parallel.runForRange(
        workflowCount,
        SIGNAL_CONCURRENCY,
        index -> {
          remainingTimerCounts.put(getWorkflowId(index), timerCountOfIndex.applyAsInt(index));
          connections.callSite(
              site, client -> sendSignal(client, getWorkflowId(index), signalName));
        });
    Polling.waitUntil(
        "the workflow tasks after the signal " + signalName,
        GROWTH_TIMEOUT,
        remainingTimerCounts::isEmpty);
  }

  /**
   * Returns a description of each workflow whose history, at any site, does not end with exactly
   * {@code expectedSignals} and its live signals, or has those signals at other event IDs than at
   * the first site.
   */
  List<String> findWrongHistories(List<String> expectedSignals) throws IOException {
    Queue<String> problems = new ConcurrentLinkedQueue<>();
    Parallel.runForRange(
        workflowCount,
        READ_CONCURRENCY,
        index -> {
          String workflowId = getWorkflowId(index);
          List<List<HistoryEvent>> signalsBySite =
              connections.getSites().stream()
                  .map(
                      site ->
                          connections.callSite(
                              site,
                              client ->
                                  readLastSignals(client, workflowId, expectedSignals.getFirst())))
                  .toList();
          List<String> names =
              signalsBySite.getFirst().stream().map(StormWorkflows::getSignalName).toList();
          List<String> otherNames =
              names.stream().filter(name -> !name.startsWith(LIVE_SIGNAL_PREFIX)).toList();
          if (!otherNames.equals(expectedSignals)
              || names.size() - otherNames.size() != liveSignalCounts.count(workflowId)
              || signalsBySite.stream().distinct().count() > 1) {
            problems.add(workflowId + " ends with the signals " + names + ", or the sites differ");
          }
        });
    return List.copyOf(problems);
  }

  @Override
  public void close() {
    pollers.shutdownNow();
  }

  static String getWorkflowId(int index) {
    return NAME + "-" + index;
  }

  private static boolean hasTask(SiteClient client, String workflowId) {
    return client
        .getWorkflowService()
        .describeWorkflowExecution(
            DescribeWorkflowExecutionRequest.newBuilder()
                .setNamespace(client.getNamespace())
                .setExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
                .build())
        .hasPendingWorkflowTask();
  }

  private static String getSignalName(HistoryEvent event) {
    return event.getWorkflowExecutionSignaledEventAttributes().getSignalName();
  }

  private static Object sendSignal(SiteClient client, String workflowId, String signalName) {
    return client
        .getWorkflowService()
        .signalWithStartWorkflowExecution(
            SignalWithStartWorkflowExecutionRequest.newBuilder()
                .setNamespace(client.getNamespace())
                .setWorkflowId(workflowId)
                .setWorkflowType(WorkflowType.newBuilder().setName(NAME))
                .setTaskQueue(TASK_QUEUE)
                .setRequestId(workflowId + "-" + signalName)
                .setSignalName(signalName)
                .build());
  }

  /**
   * Returns the signals of the last pages, back to the page with {@code firstName}, oldest first.
   * Omits the one that began the run.
   */
  private static List<HistoryEvent> readLastSignals(
      SiteClient client, String workflowId, String firstName) {
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
            .setMaximumPageSize(TAIL_EVENT_COUNT);
    List<HistoryEvent> signals = new ArrayList<>();
    do {
      var page = client.getWorkflowService().getWorkflowExecutionHistoryReverse(request.build());
      page.getHistory().getEventsList().stream()
          .filter(
              event ->
                  event.hasWorkflowExecutionSignaledEventAttributes() && event.getEventId() > 2)
          .forEach(signals::add);
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty()
        && signals.stream().map(StormWorkflows::getSignalName).noneMatch(firstName::equals));
    return signals.reversed();
  }

  private void repeatPoll(Runnable poll) {
    while (!pollers.isShutdown()) {
      try {
        poll.run();
      } catch (StatusRuntimeException _) {
        // The server retries a task that was not completed.
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private void runNextTask(SiteClient client) {
    PollWorkflowTaskQueueResponse task =
        client
            .getWorkflowService()
            .pollWorkflowTaskQueue(
                PollWorkflowTaskQueueRequest.newBuilder()
                    .setNamespace(client.getNamespace())
                    .setTaskQueue(TASK_QUEUE)
                    .setIdentity(NAME)
                    .build());
    if (!task.getTaskToken().isEmpty()) {
      completeTask(client, task);
    }
  }

  private void completeTask(SiteClient client, PollWorkflowTaskQueueResponse task) {
    String workflowId = task.getWorkflowExecution().getWorkflowId();
    int remainingCount = remainingTimerCounts.getOrDefault(workflowId, 0);
    int timerCount = Math.min(remainingCount, MAX_TIMERS_PER_TASK);
    RespondWorkflowTaskCompletedRequest.Builder completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setTaskToken(task.getTaskToken())
            .setIdentity(NAME)
            .setForceCreateNewWorkflowTask(remainingCount > timerCount);
    for (int index = 0; index < timerCount; index++) {
      String timerId = task.getStartedEventId() + "-" + index;
      completion
          .addCommands(
              Command.newBuilder()
                  .setCommandType(CommandType.COMMAND_TYPE_START_TIMER)
                  .setStartTimerCommandAttributes(
                      StartTimerCommandAttributes.newBuilder()
                          .setTimerId(timerId)
                          .setStartToFireTimeout(Durations.fromHours(1))))
          .addCommands(
              Command.newBuilder()
                  .setCommandType(CommandType.COMMAND_TYPE_CANCEL_TIMER)
                  .setCancelTimerCommandAttributes(
                      CancelTimerCommandAttributes.newBuilder().setTimerId(timerId)));
    }
    // Updated before the call, because the next task can overtake the response.
    if (remainingCount > timerCount) {
      remainingTimerCounts.put(workflowId, remainingCount - timerCount);
    }
    steps.completeWorkflowTask(client, workflowId, completion);
    if (remainingCount == timerCount) {
      remainingTimerCounts.remove(workflowId);
    }
  }
}
