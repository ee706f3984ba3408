package dev.anabranch.systemtest.control;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An attempt that its caller has abandoned reaches the leader after a later one was refused. */
final class AbandonedAttemptScenarioTest {
  private static final String WORKFLOW_ID = "shipment";
  private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

  /** Eight times the slots of the table of refusals. */
  private static final int DISPLACING_REFUSAL_COUNT = 8192;

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(3)
              .withPartitionCount(1));
  private final SimulatedSite site = scenario.getSite("east");
  private final ScenarioClient client = site.getClient();
  private final RequestFactory requests = scenario.getRequests();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedStartDoesNotTakeEffectWhenANodeResumes(boolean isLeaderPaused) {
    String runId = startWorkflow();
    var start = requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    SimulatedNode pausedNode =
        abandonAttempts(isLeaderPaused, getStartWorkflowExecutionMethod(), start);
    assertRefused(getStartWorkflowExecutionMethod(), start, Code.ALREADY_EXISTS);
    client.terminateWorkflow(WORKFLOW_ID);

    resumeNode(pausedNode);

    assertThat(client.listRuns())
        .extracting(run -> run.getExecution().getRunId())
        .containsExactly(runId);
  }

  @Test
  void refusedSignalTakesEffectOnlyIfItsCallerSendsItAgain() {
    var signal = requests.createSignal(WORKFLOW_ID, "tracking");
    SimulatedNode pausedNode = abandonAttempts(false, getSignalWorkflowExecutionMethod(), signal);
    assertRefused(getSignalWorkflowExecutionMethod(), signal, Code.NOT_FOUND);
    startWorkflow();

    resumeNode(pausedNode);
    assertThat(countSignals()).isZero();

    client.callOnce(getSignalWorkflowExecutionMethod(), signal);
    assertThat(countSignals()).isOne();
  }

  @Test
  void refusedSignalDoesNotTakeEffectLongAfterOtherRefusals() {
    var signal = requests.createSignal(WORKFLOW_ID, "tracking");
    SimulatedNode pausedNode = abandonAttempts(false, getSignalWorkflowExecutionMethod(), signal);
    assertRefused(getSignalWorkflowExecutionMethod(), signal, Code.NOT_FOUND);
    displaceRefusals();
    startWorkflow();

    resumeNode(pausedNode);

    assertThat(countSignals()).isZero();
  }

  @Test
  void oldRefusalsCauseNoProbeOfAConnectionThatHasAnsweredOneSince() {
    displaceRefusals();
    startWorkflow();
    assertThat(sendAndCountProbes(createSignal(), OptionalLong.empty())).isOne();
    var probeNanos = OptionalLong.of(findNode(true).getMachine().getClock().getMonotonicNanos());

    assertThat(sendAndCountProbes(createSignal(), probeNanos)).isZero();
    assertThat(countSignals()).isEqualTo(2);
  }

  @Test
  void refusalAfterTheLastProbeOfAConnectionCausesAnotherProbe() {
    var earlierSignal = createSignal();
    assertRefused(getSignalWorkflowExecutionMethod(), earlierSignal, Code.NOT_FOUND);
    startWorkflow();
    assertThat(sendAndCountProbes(earlierSignal, OptionalLong.empty())).isOne();
    var probeNanos = OptionalLong.of(findNode(true).getMachine().getClock().getMonotonicNanos());
    client.terminateWorkflow(WORKFLOW_ID);
    var signal = createSignal();
    assertRefused(getSignalWorkflowExecutionMethod(), signal, Code.NOT_FOUND);
    displaceRefusals();
    startWorkflow();

    assertThat(sendAndCountProbes(signal, probeNanos)).isOne();
  }

  /** The server sees a client that waits for this attempt. */
  @Test
  @ExpectedToFail(
      value = "An abandoned attempt takes effect behind a proxy that answers the probe",
      withExceptions = AssertionError.class)
  void refusedSignalHasNoEffectIfAProxyDeliversItLateAndAnswersTheProbe() {
    var signal = requests.createSignal(WORKFLOW_ID, "tracking");
    assertRefused(getSignalWorkflowExecutionMethod(), signal, Code.NOT_FOUND);
    startWorkflow();

    assertThat(sendAndCountProbes(signal, OptionalLong.empty())).isOne();

    assertThat(countSignals()).isZero();
  }

  @Test
  void rejectedUpdateReachesNoWorkerWhenANodeResumes() {
    startWorkflow();
    String queueName = RequestFactory.TASK_QUEUE.getName();
    var update = requests.createUpdate(WORKFLOW_ID, "hold");
    SimulatedNode pausedNode = abandonAttempts(false, getUpdateWorkflowExecutionMethod(), update);
    var response = client.getChannel().callWithRetries(getUpdateWorkflowExecutionMethod(), update);
    scenario.runFor(Duration.ofMillis(100));
    ManualTasks.completeTask(client, queueName, List.of());
    assertThat(scenario.getScheduler().awaitResult(response).getOutcome().hasFailure()).isTrue();

    resumeNode(pausedNode);

    assertThat(client.describeRun(WORKFLOW_ID, "").hasPendingWorkflowTask()).isFalse();
  }

  @Test
  void refusalOutlivesItsLeader() {
    var signal = requests.createSignal(WORKFLOW_ID, "tracking");
    SimulatedNode leader = findNode(true);
    SimulatedNode pausedNode = abandonAttempts(false, getSignalWorkflowExecutionMethod(), signal);
    assertRefused(getSignalWorkflowExecutionMethod(), signal, Code.NOT_FOUND);
    scenario.runFor(Duration.ofSeconds(5));
    var membership = requireNonNull(leader.findNode()).getMembership();
    scenario.getScheduler().awaitResult(membership.transferAllLeadership());
    scenario.waitUntil("another leader", () -> !findNode(true).equals(leader));
    startWorkflow();

    resumeNode(pausedNode);

    assertThat(countSignals()).isZero();
  }

  @Test
  void refusedTerminationDoesNotEndALaterRun() {
    var termination = requests.createTerminate(WORKFLOW_ID);
    SimulatedNode pausedNode =
        abandonAttempts(false, getTerminateWorkflowExecutionMethod(), termination);
    assertRefused(getTerminateWorkflowExecutionMethod(), termination, Code.NOT_FOUND);
    startWorkflow();

    resumeNode(pausedNode);

    assertThat(client.getHistory(WORKFLOW_ID, ""))
        .noneMatch(HistoryEvent::hasWorkflowExecutionTerminatedEventAttributes);
  }

  @Test
  void refusedSignalDoesNotTakeEffectWhenAForwardedAttemptArrives() {
    var signal = requests.createSignal(WORKFLOW_ID, "tracking");
    SimulatedNode leader = findNode(true);
    SimulatedNode follower = findNode(false);
    NetworkFault hold =
        scenario
            .getNetwork()
            .holdFrames(Route.matchOneWay(follower.getNodeId(), leader.getNodeId()));
    abandonAttempt(follower, getSignalWorkflowExecutionMethod(), signal);
    client.getChannel().moveToSite(leader.getDirectAddress());
    assertRefused(getSignalWorkflowExecutionMethod(), signal, Code.NOT_FOUND);
    startWorkflow();

    hold.heal();
    scenario.runFor(SETTLING_TIME);

    assertThat(countSignals()).isZero();
  }

  private SignalWorkflowExecutionRequest createSignal() {
    return requests.createSignal(WORKFLOW_ID, "tracking");
  }

  /** Displaces a refusal from each slot, and waits for longer than TCP retransmits. */
  private void displaceRefusals() {
    for (int index = 0; index < DISPLACING_REFUSAL_COUNT; index++) {
      assertRefused(
          getSignalWorkflowExecutionMethod(),
          requests.createSignal(WORKFLOW_ID, "other"),
          Code.NOT_FOUND);
    }
    scenario.runFor(Duration.ofMinutes(16));
  }

  /** Delivers {@code signal} on a connection whose peer acknowledges every probe. */
  private int sendAndCountProbes(
      SignalWorkflowExecutionRequest signal, OptionalLong lastProbeNanos) {
    SimulatedNode node = findNode(true);
    var probeCount = new AtomicInteger();
    var context =
        new CallContext(node.getMachine().getClock(), SETTLING_TIME, CallHeaders.JAVA_SDK);
    context.setClientProbe(
        () -> {
          probeCount.incrementAndGet();
          return CompletableFuture.completedFuture(null);
        },
        lastProbeNanos);
    var api = requireNonNull(node.findNode()).getApi();
    scenario
        .getScheduler()
        .awaitResult(api.call(getSignalWorkflowExecutionMethod(), signal, context));
    return probeCount.get();
  }

  /** Leaves two attempts in the socket of a paused node, and returns that node. */
  private <Q extends Message> SimulatedNode abandonAttempts(
      boolean isLeaderPaused, MethodDescriptor<Q, ? extends Message> method, Q request) {
    SimulatedNode pausedNode = findNode(isLeaderPaused);
    SimulatedNode otherNode = findNode(!isLeaderPaused);
    pausedNode.getMachine().pauseProcess();
    abandonAttempt(pausedNode, method, request);
    abandonAttempt(pausedNode, method, request);
    client.getChannel().moveToSite(otherNode.getDirectAddress());
    return pausedNode;
  }

  private <Q extends Message> void abandonAttempt(
      SimulatedNode node, MethodDescriptor<Q, ? extends Message> method, Q request) {
    client.getChannel().moveToSite(node.getDirectAddress());
    var attempt = client.getChannel().call(method, request, Duration.ofSeconds(1));
    scenario.waitUntil("the timeout of the attempt", attempt::isCompletedExceptionally);
  }

  private <Q extends Message> void assertRefused(
      MethodDescriptor<Q, ? extends Message> method, Q request, Code expectedCode) {
    assertThatThrownBy(() -> client.call(method, request))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }

  private SimulatedNode findNode(boolean isLeader) {
    NodeId leader = new PartitionLeaders(scenario, 1).findLeader(WORKFLOW_ID);
    return site.getNodes().stream()
        .filter(node -> node.getNodeId().equals(leader) == isLeader)
        .reduce((_, later) -> later)
        .orElseThrow();
  }

  private void resumeNode(SimulatedNode node) {
    node.getMachine().resumeProcess();
    scenario.runFor(SETTLING_TIME);
  }

  private String startWorkflow() {
    return client.startWorkflow(WORKFLOW_ID);
  }

  private long countSignals() {
    return client.getHistory(WORKFLOW_ID, "").stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .count();
  }
}
