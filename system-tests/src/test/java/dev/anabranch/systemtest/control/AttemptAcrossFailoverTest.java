package dev.anabranch.systemtest.control;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An abandoned attempt waits at a standby, whose site becomes active after the refusal. */
final class AttemptAcrossFailoverTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(3).withPartitionCount(1));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedSignalDoesNotTakeEffectIfItsConnectionDelaysItBeyondTheFailover(boolean wasProbed) {
    SimulatedSite west = scenario.getSite("west");
    ScenarioClient east = scenario.getSite("east").getClient();
    SimulatedNode node = west.getNodes().getFirst();
    OptionalLong lastProbeNanos = wasProbed ? readClock(node) : OptionalLong.empty();
    var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "tracking");
    assertThatThrownBy(() -> east.callOnce(getSignalWorkflowExecutionMethod(), signal))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.NOT_FOUND));
    east.startWorkflow(WORKFLOW_ID);
    west.getClient().failOverGracefully();
    west.getClient().getChannel().moveToSite(node.getDirectAddress());
    west.getClient().startWorkflow("other");

    deliverAbandonedAttempt(node, signal, lastProbeNanos);

    assertThat(west.getClient().getHistory(WORKFLOW_ID, ""))
        .noneMatch(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes);
  }

  @Test
  void connectionThatHasAnsweredAProbeSinceTheFailoverIsNotProbedAgain() {
    SimulatedSite west = scenario.getSite("west");
    SimulatedNode node = west.getNodes().getFirst();
    west.getClient().failOverGracefully();
    west.getClient().getChannel().moveToSite(node.getDirectAddress());
    west.getClient().startWorkflow(WORKFLOW_ID);
    var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "tracking");

    CallContext context = deliverAbandonedAttempt(node, signal, readClock(node));

    assertThat(context.isCancelled()).isFalse();
  }

  @Test
  void signalThatTheEarlierSiteRefusedDoesNotTakeEffect() {
    SimulatedSite west = scenario.getSite("west");
    ScenarioClient east = scenario.getSite("east").getClient();
    NodeId leader =
        west.getNodes()
            .getFirst()
            .findNode()
            .getMembership()
            .getRouter()
            .findLeader("west", GroupId.forPartition(0));
    var followers =
        west.getNodes().stream().filter(node -> !node.getNodeId().equals(leader)).toList();
    SimulatedNode pausedNode = followers.getFirst();
    west.getClient().getChannel().moveToSite(followers.getLast().getDirectAddress());
    var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "tracking");
    var channel = scenario.createClient("west", Scenario.NAMESPACE).getChannel();
    channel.moveToSite(pausedNode.getDirectAddress());
    pausedNode.getMachine().pauseProcess();
    var attempt = channel.call(getSignalWorkflowExecutionMethod(), signal, Duration.ofSeconds(1));
    scenario.waitUntil("the timeout of the attempt", attempt::isCompletedExceptionally);
    assertThatThrownBy(() -> east.callOnce(getSignalWorkflowExecutionMethod(), signal))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.NOT_FOUND));
    east.startWorkflow(WORKFLOW_ID);
    west.getClient().failOverGracefully();

    pausedNode.getMachine().resumeProcess();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(west.getClient().getHistory(WORKFLOW_ID, ""))
        .noneMatch(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes);
  }

  /** The cancellation of the attempt arrives only with the acknowledgement of a probe. */
  private CallContext deliverAbandonedAttempt(
      SimulatedNode node, SignalWorkflowExecutionRequest signal, OptionalLong lastProbeNanos) {
    var context =
        new CallContext(node.getMachine().getClock(), Duration.ofSeconds(10), CallHeaders.JAVA_SDK);
    context.setClientProbe(
        () -> {
          context.cancelCall();
          return CompletableFuture.completedFuture(null);
        },
        lastProbeNanos);
    var attempt =
        node.findNode().getApi().call(getSignalWorkflowExecutionMethod(), signal, context);
    scenario.waitUntil("the end of the attempt", attempt::isDone);
    return context;
  }

  private static OptionalLong readClock(SimulatedNode node) {
    return OptionalLong.of(node.getMachine().getClock().getMonotonicNanos());
  }
}
