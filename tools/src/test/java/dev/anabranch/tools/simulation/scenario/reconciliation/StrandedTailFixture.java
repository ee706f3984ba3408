package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;

import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import dev.anabranch.tools.simulation.worker.Commands;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** An idle, replicated workflow whose further transitions at east are stranded. */
abstract class StrandedTailFixture extends PaymentFixture {

  static final EventType SIGNAL = EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
  static final EventType RESULT = EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
  static final Command CHARGE = createCharge(1, TextPayloads.encodeText("x"));

  NetworkFault tailHold;

  @BeforeEach
  void startWorkflow() {
    startReplicated(AWAIT_RELEASE);
    completeTask(east, pollWorkflowTask(east));
    scenario.awaitReplication();
    tailHold = east.holdReplication();
  }

  void forkAtCentral() {
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    completeTask(central, pollWorkflowTask(central));
  }

  void forkAndHeal() {
    forkAtCentral();
    scenario.healFaults();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(5));
  }

  static void completeTask(
      SimulatedSite site, PollWorkflowTaskQueueResponse task, Command... commands) {
    site.getClient()
        .callOnce(
            WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
            createTaskCompletion(task, commands));
  }

  /** Accepts and completes each update of {@code task}. */
  static RespondWorkflowTaskCompletedRequest createTaskCompletion(
      PollWorkflowTaskQueueResponse task, Command... commands) {
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    task.getMessagesList().forEach(message -> Commands.addUpdateReply(message, completion));
    return completion.addAllCommands(List.of(commands)).build();
  }

  static List<EventType> listInputsAndResults(SimulatedSite site) {
    return site.getClient().getHistory(WORKFLOW_ID, "").stream()
        .map(HistoryEvent::getEventType)
        .filter(List.of(SIGNAL, RESULT)::contains)
        .toList();
  }
}
