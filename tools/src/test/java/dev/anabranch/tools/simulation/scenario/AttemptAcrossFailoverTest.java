package dev.anabranch.tools.simulation.scenario;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An abandoned attempt waits at a standby, whose site becomes active after the refusal. */
final class AttemptAcrossFailoverTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(3).withPartitionCount(1));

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
