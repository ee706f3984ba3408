package dev.anabranch.systemtest.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.common.v1.Header;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** History reads and timers on one site. */
class WorkflowStorageTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(1)
              .withPartitionCount(1));
  private final SimulatedSite site = scenario.getSite("east");
  private final ScenarioClient client = site.getClient();

  @Test
  void pagesOfAnySizeGiveTheSameEventsInBothDirections() {
    site.startWorker();
    String runId =
        client.startWorkflow(
            WORKFLOW_ID, Step.runActivity(), Step.runActivity(), new Step.ContinueAsNew());
    client.awaitResult(WORKFLOW_ID);
    List<HistoryEvent> expected = client.getHistory(WORKFLOW_ID, runId);

    for (int pageSize : new int[] {1, 2, 5, expected.size()}) {
      assertThat(
              readForward(runId, pageSize).stream().flatMap(page -> page.getEventsList().stream()))
          .isEqualTo(expected);
      assertThat(readReverse(runId, pageSize)).isEqualTo(expected.reversed());
    }
  }

  @Test
  void pagesStayBelowTheMessageSizeLimit() {
    client.startWorkflow(WORKFLOW_ID, new Step.AwaitSignal("release"));
    for (int index = 0; index < 5; index++) {
      client.sendSignal(
          scenario.getRequests().createSignal(WORKFLOW_ID, "large").toBuilder()
              .setHeader(
                  Header.newBuilder()
                      .putFields(
                          "padding", TextPayloads.encodeText("x".repeat(900_000)).getPayloads(0)))
              .build());
    }

    assertThat(readForward("", 0)).hasSize(3).allMatch(page -> page.getSerializedSize() < 4 << 20);
  }

  @Test
  void longPollReturnsItsTokenAtTheTimeoutAndThenTheNextEvent() {
    client.startWorkflow(WORKFLOW_ID, new Step.AwaitSignal("release"));
    var request = createRequest("").setWaitNewEvent(true);
    request.setNextPageToken(readPage(request).getNextPageToken());

    var expired = readPage(request);
    assertThat(expired.getHistory().getEventsList()).isEmpty();
    var pending =
        client
            .getChannel()
            .call(
                WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
                request.setNextPageToken(expired.getNextPageToken()).build(),
                Duration.ofMinutes(1));
    scenario.runFor(Duration.ofSeconds(1));
    client.terminateWorkflow(WORKFLOW_ID);

    var lastPage = scenario.getScheduler().awaitResult(pending);
    assertThat(lastPage.getHistory().getEventsList())
        .extracting(HistoryEvent::getEventId)
        .containsExactly(3L);
    assertThat(lastPage.getNextPageToken().isEmpty()).isTrue();
  }

  @Test
  void malformedPageTokenIsRefused() {
    client.startWorkflow(WORKFLOW_ID);
    var request = createRequest("").setNextPageToken(ByteString.copyFromUtf8("malformed"));

    assertThatThrownBy(() -> readPage(request))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.getCode()).isEqualTo(Code.INVALID_ARGUMENT));
  }

  @Test
  void moreTimersThanFitInMemoryAllFireAfterARestart() {
    int workflowCount = 2 * PartitionOptions.DEFAULTS.timerBatchSize() + 100;
    for (int index = 0; index < workflowCount; index++) {
      var start =
          scenario
              .getRequests()
              .createStart("timer-" + index, Payloads.getDefaultInstance())
              .toBuilder()
              .setWorkflowRunTimeout(Durations.fromSeconds(60 + index % 60));
      client.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
    }
    scenario.runFor(Duration.ofSeconds(70));
    long openCount = countOpenRuns();
    assertThat(openCount).isStrictlyBetween(0L, (long) workflowCount);

    site.cutPower();
    scenario.runFor(Duration.ofSeconds(20));
    site.startNodes();
    scenario.runFor(Duration.ofSeconds(60));
    assertThat(countOpenRuns()).isZero();
  }

  private long countOpenRuns() {
    return scenario.getLedger().getTrees().stream()
        .filter(tree -> tree.getWinningTip().isOpen())
        .count();
  }

  private List<History> readForward(String runId, int pageSize) {
    List<History> pages = new ArrayList<>();
    var request = createRequest(runId).setMaximumPageSize(pageSize);
    do {
      var page = readPage(request);
      pages.add(page.getHistory());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return pages;
  }

  private List<HistoryEvent> readReverse(String runId, int pageSize) {
    List<HistoryEvent> events = new ArrayList<>();
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .setMaximumPageSize(pageSize);
    do {
      var page =
          client.call(
              WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(), request.build());
      events.addAll(page.getHistory().getEventsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return events;
  }

  private GetWorkflowExecutionHistoryRequest.Builder createRequest(String runId) {
    return scenario
        .getRequests()
        .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, runId))
        .toBuilder();
  }

  private GetWorkflowExecutionHistoryResponse readPage(
      GetWorkflowExecutionHistoryRequest.Builder request) {
    return client.callOnce(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request.build());
  }
}
