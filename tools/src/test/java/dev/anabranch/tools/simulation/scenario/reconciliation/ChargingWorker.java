package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.Message;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.tools.simulation.client.ApiChannel;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.environment.Scheduler;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A worker whose workflows run one charge per signal, in order, with the signal's payload. */
final class ChargingWorker {
  private static final int POLLER_COUNT = 8;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(70);
  private static final Duration CHARGE_DURATION = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final ApiChannel channel;
  private final List<String> chargedInputs = new ArrayList<>();

  /** Polls {@code site} until a poll fails. */
  ChargingWorker(Scenario scenario, SimulatedSite site) {
    this.scheduler = scenario.getScheduler();
    this.channel = site.getClient().getChannel();
    var workflowPoll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .build();
    var activityPoll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .build();
    for (int index = 0; index < POLLER_COUNT; index++) {
      pollTasks(
          WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
          workflowPoll,
          this::runWorkflowTask);
      pollTasks(
          WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), activityPoll, this::runCharge);
    }
  }

  List<String> getChargedInputs() {
    return chargedInputs;
  }

  private <Q extends Message, R extends Message> void pollTasks(
      MethodDescriptor<Q, R> method, Q request, Consumer<R> handler) {
    Futures.handleSuccess(
        channel.call(method, request, POLL_TIMEOUT),
        task -> {
          handler.accept(task);
          pollTasks(method, request, handler);
        });
  }

  private void runWorkflowTask(PollWorkflowTaskQueueResponse task) {
    if (task.getTaskToken().isEmpty()) {
      return;
    }
    ListMultimap<EventType, HistoryEvent> events =
        Multimaps.index(task.getHistory().getEventsList(), HistoryEvent::getEventType);
    List<HistoryEvent> signals = events.get(EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED);
    int scheduledCount = events.get(EVENT_TYPE_ACTIVITY_TASK_SCHEDULED).size();
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    if (scheduledCount < signals.size()
        && scheduledCount == events.get(EVENT_TYPE_ACTIVITY_TASK_COMPLETED).size()) {
      Payloads input =
          signals.get(scheduledCount).getWorkflowExecutionSignaledEventAttributes().getInput();
      completion.addCommands(PaymentFixture.createCharge(scheduledCount, input));
    }
    channel.sendCallWithRetries(
        WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
  }

  private void runCharge(PollActivityTaskQueueResponse task) {
    if (task.getTaskToken().isEmpty()) {
      return;
    }
    chargedInputs.add(TextPayloads.decodeText(task.getInput()));
    var completion =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .setResult(task.getInput())
            .build();
    scheduler.schedule(
        CHARGE_DURATION,
        () ->
            channel.sendCallWithRetries(
                WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), completion));
  }
}
