package dev.anabranch.systemtest.api;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StandbySiteTest {
  private static final ScenarioOptions OPTIONS = ScenarioOptions.DEFAULT.withNodesPerSite(1);
  private static final ScenarioOptions FORWARDING =
      OPTIONS.withSettings(SettingsUpdate.newBuilder().setForwardWrites(true));

  @Test
  void refusesAWriteAndNamesTheActiveSite() throws InvalidProtocolBufferException {
    Scenario scenario = startScenario(OPTIONS);

    ApiException refusal =
        assertThrows(
            ApiException.class,
            () -> scenario.getSite("west").getClient().startWorkflow("shipment"));

    assertThat(refusal.getCode()).isEqualTo(Code.FAILED_PRECONDITION);
    var detail = refusal.getStatus().getDetails(0).unpack(NamespaceNotActiveFailure.class);
    assertThat(detail.getActiveCluster()).isEqualTo("east");
  }

  @Test
  void forwardsAWriteUnlessTheClientForbidsRedirection() {
    Scenario scenario = startScenario(FORWARDING);
    SimulatedSite west = scenario.getSite("west");
    ApiChannel channel = west.getBalancer().openChannel(CallHeaders.JAVA_SDK.withoutRedirection());
    ScenarioClient pinnedClient =
        new ScenarioClient(scenario.getContext(Scenario.NAMESPACE), channel);

    String runId = west.getClient().startWorkflow("forwarded");
    ApiException refusal =
        assertThrows(ApiException.class, () -> pinnedClient.startWorkflow("pinned"));

    assertThat(scenario.getSite("east").getClient().getHistory("forwarded", runId)).isNotEmpty();
    assertThat(refusal.hasDetail(NamespaceNotActiveFailure.class)).isTrue();
  }

  @Test
  void readOfForwardedStartWaitsForItsRunToReplicate() {
    Scenario scenario = startScenario(FORWARDING);
    SimulatedSite east = scenario.getSite("east");
    ScenarioClient west = scenario.getSite("west").getClient();
    west.startWorkflow("shipment");
    west.terminateWorkflow("shipment");
    scenario.awaitReplication();
    var hold = east.holdReplication();
    east.startWorker();

    String runId = west.startWorkflow("shipment");
    RequestFactory requests = scenario.getRequests();
    WorkflowExecution run = RequestFactory.createExecution("shipment", runId);
    var resultRequest =
        requests.createHistoryRequest(RequestFactory.createExecution("shipment", "")).toBuilder()
            .setHistoryEventFilterType(HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .setWaitNewEvent(true);
    var historyMethod = WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod();

    ApiException earlyRead =
        assertThrows(
            ApiException.class,
            () -> readAtWest(scenario, historyMethod, requests.createHistoryRequest(run)));
    scenario.getScheduler().schedule(Duration.ofMillis(500), hold::heal);
    HistoryEvent result =
        readAtWest(scenario, historyMethod, resultRequest.build()).getHistory().getEvents(0);
    var history = readAtWest(scenario, historyMethod, requests.createHistoryRequest(run));
    var description =
        readAtWest(
            scenario,
            WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
            requests.createDescribe(run));

    assertThat(earlyRead.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(result.getEventType()).isEqualTo(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED);
    assertThat(history.getHistory().getEventsList()).endsWith(result);
    assertThat(description.getWorkflowExecutionInfo().getExecution()).isEqualTo(run);
  }

  @Test
  void notFoundNamesTheOpenLagWindow() {
    Scenario scenario = startScenario(OPTIONS);
    ScenarioClient west = scenario.getSite("west").getClient();
    scenario.getSite("east").holdReplication();
    scenario.getSite("east").getClient().startWorkflow("stranded");
    west.failOverByForce();
    scenario.runFor(Duration.ofMinutes(2));

    ApiException refusal = assertThrows(ApiException.class, () -> west.describeRun("stranded", ""));

    assertThat(refusal.getCode()).isEqualTo(Code.NOT_FOUND);
    assertThat(refusal)
        .hasMessageContaining("window of the failover from east (version 10) to west (version 12)");
  }

  @Test
  void heldPollGetsATaskOnActivation() {
    Scenario scenario = startScenario(OPTIONS);
    new ManualWorker(scenario, "east", "east-worker")
        .scheduleActivities("shipment", List.of(ManualWorker.createActivity("step", 0)));
    var poll = new ManualWorker(scenario, "west", "west-worker").startActivityPoll();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(poll).isNotDone();

    scenario.getSite("west").getClient().failOverGracefully();
    scenario.runFor(Duration.ofMillis(200));

    assertThat(poll).isCompletedWithValueMatching(task -> task.getActivityId().equals("step"));
  }

  @Test
  void relaysTheResultOfAStepThatSpansAFailover() {
    Scenario scenario = startScenario(OPTIONS);
    ManualWorker worker = new ManualWorker(scenario, "east", "worker");
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("step", 0)));
    ByteString token = worker.pollActivity().getTaskToken();
    ScenarioClient west = scenario.getSite("west").getClient();
    west.failOverGracefully();

    worker.completeActivity(token);

    assertThat(west.getHistory("shipment", ""))
        .extracting(HistoryEvent::getEventType)
        .containsOnlyOnce(EVENT_TYPE_ACTIVITY_TASK_COMPLETED);
  }

  @Test
  void forwardedWritesSeeNoErrorDuringAGracefulFailover() {
    Scenario scenario = startScenario(FORWARDING);
    scenario.getSite("east").getClient().startWorkflow("shipment");
    var failover =
        scenario
            .getSite("west")
            .getClient()
            .getChannel()
            .callWithRetries(
                AdminServiceGrpc.getFailoverNamespaceMethod(),
                scenario.getRequests().createFailover("west", /* isForced= */ false));

    List<CompletableFuture<?>> signals = new ArrayList<>();
    while (!failover.isDone() || signals.size() < 150) {
      for (SimulatedSite site : scenario.getSites()) {
        signals.add(
            site.getClient()
                .getChannel()
                .call(
                    WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
                    scenario.getRequests().createSignal("shipment", "scanned"),
                    ApiChannel.CALL_TIMEOUT));
      }
      scenario.runFor(Duration.ofMillis(50));
    }
    scenario.runFor(ApiChannel.CALL_TIMEOUT);

    assertThat(failover).isCompleted();
    assertThat(signals).allSatisfy(signal -> assertThat(signal).isCompleted());
    scenario.finish();
  }

  @Test
  void callThatWasRelayedToADeadSiteFollowsTheFailover() {
    Scenario scenario = startScenario(FORWARDING);
    scenario.getSite("east").getClient().startWorkflow("shipment");
    scenario.awaitReplication();
    scenario.getSite("east").cutPower();
    var query =
        scenario
            .getSite("central")
            .getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getQueryWorkflowMethod(),
                scenario.getRequests().createQuery("shipment"),
                Duration.ofSeconds(60));
    scenario.getSite("west").startWorker();

    scenario.getSite("west").getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(query).isCompleted();
  }

  /** Calls the node directly, because a simulated client forbids the redirection of reads. */
  private static <Q extends Message, R extends Message> R readAtWest(
      Scenario scenario, MethodDescriptor<Q, R> method, Q request) {
    SimulatedNode node = scenario.getSite("west").getNodes().getFirst();
    var context =
        new CallContext(
            node.getMachine().getClock(), ApiChannel.CALL_TIMEOUT, CallHeaders.JAVA_SDK);
    return scenario
        .getScheduler()
        .awaitResult(requireNonNull(node.findNode()).getApi().call(method, request, context));
  }

  /** A new namespace reaches the standby sites a moment after its creation has returned. */
  private static Scenario startScenario(ScenarioOptions options) {
    Scenario scenario = Scenario.start(options);
    for (SimulatedSite site : scenario.getSites()) {
      ScenarioClient client = site.getClient();
      client.pollUntil("the namespace at " + site.getName(), client::describeNamespace, _ -> true);
    }
    return scenario;
  }
}
