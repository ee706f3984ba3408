package dev.anabranch.tools.simulation.scenario;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.frontend.CallContext;
import dev.anabranch.server.frontend.CallHeaders;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An abandoned attempt waits at a standby, whose site becomes active after the refusal. */
final class AttemptAcrossFailoverTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(3).withPartitionCount(1));

  @Test
  @ExpectedToFail(
      value = "A call that arrives after its node has learned of a failover is not probed",
      withExceptions = AssertionError.class)
  void refusedSignalDoesNotTakeEffectIfItsConnectionDelaysItBeyondTheFailover() {
    SimulatedSite west = scenario.getSite("west");
    ScenarioClient east = scenario.getSite("east").getClient();
    var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "tracking");
    assertThatThrownBy(() -> east.callOnce(getSignalWorkflowExecutionMethod(), signal))
        .isInstanceOf(ApiException.class);
    east.startWorkflow(WORKFLOW_ID);
    west.getClient().failOverGracefully();
    scenario.runFor(Duration.ofSeconds(5));
    SimulatedNode node = west.getNodes().getFirst();
    var context =
        new CallContext(node.getMachine().getClock(), Duration.ofSeconds(10), CallHeaders.JAVA_SDK);
    context.setClientProbe(
        () -> {
          context.cancelCall();
          return CompletableFuture.completedFuture(null);
        },
        0);

    var attempt =
        node.findNode().getApi().call(getSignalWorkflowExecutionMethod(), signal, context);
    scenario.waitUntil("the end of the attempt", attempt::isDone);

    assertThat(west.getClient().getHistory(WORKFLOW_ID, ""))
        .noneMatch(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes);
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
}
