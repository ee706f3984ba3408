package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.update.v1.Rejection;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the history shows of a sticky workflow task that only carries an update. */
class SpeculativeTaskHistoryTest {
  private static final String WORKFLOW_ID = "shipment";
  private static final TaskQueue STICKY_QUEUE =
      TaskQueue.newBuilder()
          .setName("sticky")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
          .build();

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "east-worker");
  private final ScenarioClient client = worker.getClient();
  private PollWorkflowTaskQueueResponse stickyTask;

  @BeforeEach
  void startUpdateTask() {
    client.startWorkflow(WORKFLOW_ID);
    var completion = worker.createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));
    completion.getStickyAttributesBuilder().setWorkerTaskQueue(STICKY_QUEUE);
    worker.completeTask(completion);
    Futures.logUnexpectedFailure(
        client
            .getChannel()
            .call(
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                scenario.getRequests().createUpdate(WORKFLOW_ID, "book"),
                ApiChannel.CALL_TIMEOUT));
    stickyTask = worker.pollWorkflowTask(STICKY_QUEUE);
  }

  @Test
  void shownEventsStayAfterTheUpdateIsRejected() {
    List<HistoryEvent> shownEvents = client.getHistory(WORKFLOW_ID, "");

    rejectUpdate(stickyTask);

    assertThat(client.getHistory(WORKFLOW_ID, "")).isEqualTo(shownEvents);
  }

  @Test
  void failedStickyTaskIsRepeatedWithTheFullHistoryAndLeavesNoEvent() {
    failTask(stickyTask);

    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    assertThat(task.getHistory().getEvents(0).getEventId()).isEqualTo(1);
    assertThat(task.getStartedEventId()).isEqualTo(stickyTask.getStartedEventId());
    rejectUpdate(task);
    assertThat(client.getHistory(WORKFLOW_ID, "")).hasSize(4);
  }

  @Test
  void signalDuringTheFailedTaskAndTheUpdateReachTheNextTask() {
    client.signalWorkflow(WORKFLOW_ID, "tracking");

    failTask(stickyTask);

    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    assertThat(task.getMessagesList()).hasSize(1);
    assertThat(task.getHistory().getEventsList().subList(4, 7))
        .extracting(HistoryEvent::getEventType)
        .containsExactly(
            EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED,
            EventType.EVENT_TYPE_WORKFLOW_TASK_SCHEDULED,
            EventType.EVENT_TYPE_WORKFLOW_TASK_STARTED);
  }

  @Test
  void failureWithTheFullHistoryIsStored() {
    failTask(stickyTask);

    failTask(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));

    assertThat(client.getHistory(WORKFLOW_ID, ""))
        .extracting(HistoryEvent::getEventType)
        .containsOnlyOnce(EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED);
  }

  private void failTask(PollWorkflowTaskQueueResponse task) {
    client.callOnce(
        WorkflowServiceGrpc.getRespondWorkflowTaskFailedMethod(),
        RespondWorkflowTaskFailedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .build());
  }

  private void rejectUpdate(PollWorkflowTaskQueueResponse task) {
    var completion = worker.createCompletion(task);
    completion
        .addMessagesBuilder()
        .setId("rejection")
        .setProtocolInstanceId(task.getMessages(0).getProtocolInstanceId())
        .setBody(Any.pack(Rejection.getDefaultInstance()));
    worker.completeTask(completion);
  }
}
