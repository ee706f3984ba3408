package dev.anabranch.systemtest.api;

import static com.google.common.base.Preconditions.checkState;
import static dev.anabranch.systemtest.fixture.ThreeSiteFixture.catchApiException;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.node.Node;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A defect in the indexing of one workflow's transition must stop only that workflow. */
class ListenerFailureTest {
  private static final String FAULTY_ID = "faulty";
  private static final String DEFECT_MESSAGE = "injected defect";
  private static final ScenarioOptions ONE_PARTITION =
      ScenarioOptions.DEFAULT.withPartitionCount(1);

  private boolean hasDefect = true;
  private int failureCount;

  @Test
  void otherWorkflowsContinue() throws ReflectiveOperationException {
    Scenario scenario =
        Scenario.start(ONE_PARTITION.withSites(List.of("east")).withNodesPerSite(1));
    ScenarioClient client = injectDefect(scenario, "east");

    assertThat(catchApiException(() -> client.startWorkflow(FAULTY_ID)))
        .returns(Code.FAILED_PRECONDITION, ApiException::getCode)
        .hasMessageContainingAll("quarantined", DEFECT_MESSAGE);

    runHealthyWorkflow(client);
    assertThat(client.listRuns()).hasSize(1);
    assertThat(failureCount).isOne();
    assertQuarantine(client);
  }

  @Test
  void standbyKeepsReplicating() throws ReflectiveOperationException {
    Scenario scenario = Scenario.start(ONE_PARTITION.withNodesPerSite(1));
    ScenarioClient west = injectDefect(scenario, "west");
    ScenarioClient active = scenario.getSite("east").getClient();
    active.startWorkflow(FAULTY_ID, new Step.AwaitSignal("release"));
    scenario.runFor(Duration.ofSeconds(10));
    active.signalWorkflow(FAULTY_ID, "other");

    runHealthyWorkflow(active);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(west.getHistory("healthy", "")).isEqualTo(active.getHistory("healthy", ""));
    assertThat(failureCount).isOne();
    assertQuarantine(west);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workflowQuarantinedAtAStandbyCanBeTerminatedAfterAFailover(boolean failsAtTermination)
      throws ReflectiveOperationException {
    Scenario scenario = Scenario.start(ONE_PARTITION.withNodesPerSite(1));
    hasDefect = false;
    ScenarioClient west = injectDefect(scenario, "west");
    ScenarioClient active = scenario.getSite("east").getClient();
    active.startWorkflow(FAULTY_ID, new Step.AwaitSignal("release"));
    scenario.runFor(Duration.ofSeconds(10));
    hasDefect = true;
    active.terminateWorkflow(FAULTY_ID);
    scenario.runFor(Duration.ofSeconds(10));
    hasDefect = false;
    active.startWorkflow(FAULTY_ID, new Step.AwaitSignal("release"));
    scenario.runFor(Duration.ofSeconds(10));
    west.failOverGracefully();
    scenario.runFor(Duration.ofMinutes(5));
    hasDefect = failsAtTermination;
    west.terminateWorkflow(FAULTY_ID);

    assertThat(west.listRuns()).allMatch(run -> run.hasCloseTime());
    assertThat(west.describeRun(FAULTY_ID, "").getWorkflowExecutionInfo().getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(west.describeNamespace().getReconciliation().getQuarantinedWorkflowsList())
        .isEmpty();
  }

  private static void assertQuarantine(ScenarioClient client) {
    assertThat(client.describeNamespace().getReconciliation().getQuarantinedWorkflowsList())
        .singleElement()
        .matches(workflow -> workflow.getWorkflowId().equals(FAULTY_ID))
        .matches(workflow -> workflow.getReason().contains(DEFECT_MESSAGE));
  }

  /** A timer repeats its transition without any client. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workflowWithAFailingTimerCanBeTerminated(boolean failsAtTermination)
      throws ReflectiveOperationException {
    Scenario scenario =
        Scenario.start(ONE_PARTITION.withSites(List.of("east")).withNodesPerSite(3));
    hasDefect = false;
    ScenarioClient client = injectDefect(scenario, "east");
    String runId = client.startWorkflow(FAULTY_ID, new Step.Sleep(Duration.ofSeconds(5)));
    scenario.runFor(Duration.ofSeconds(2));
    hasDefect = true;
    scenario.runFor(Duration.ofSeconds(30));

    runHealthyWorkflow(client);
    assertThat(failureCount).isBetween(1, 3);
    assertThat(client.getHistory(FAULTY_ID, runId))
        .noneMatch(HistoryEvent::hasTimerFiredEventAttributes);

    hasDefect = failsAtTermination;
    client.terminateWorkflow(FAULTY_ID);
    hasDefect = false;
    assertThat(client.describeRun(FAULTY_ID, runId).getWorkflowExecutionInfo().getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
    client.startWorkflow(FAULTY_ID, Step.runActivity());
    client.awaitResult(FAULTY_ID);
    scenario.finish();
  }

  private static void runHealthyWorkflow(ScenarioClient client) {
    client.startWorkflow("healthy", Step.runActivity());
    client.awaitResult("healthy");
  }

  /** Restarts the site with a listener that throws, and starts a worker at east. */
  private ScenarioClient injectDefect(Scenario scenario, String siteName)
      throws ReflectiveOperationException {
    scenario
        .getScheduler()
        .getLog()
        .failOnErrors(error -> String.valueOf(error.getMessage()).contains(DEFECT_MESSAGE));
    SimulatedSite site = scenario.getSite(siteName);
    site.killNodes();
    for (SimulatedNode node : site.getNodes()) {
      node.start();
      scenario.waitUntil("the node's start", () -> node.findNode() != null);
      getPartitionHost(node.findNode())
          .attachService(
              partition -> {
                partition.addStateListener((change, _) -> checkChange(change));
                return (GroupLeader) () -> {};
              });
    }
    scenario.getSite("east").getClient().awaitActive();
    scenario.getSite("east").startWorker();
    return site.getClient();
  }

  private void checkChange(StateChange change) {
    boolean isFaulty = change.key().workflowId().equals(FAULTY_ID) && hasDefect;
    failureCount += isFaulty ? 1 : 0;
    checkState(!isFaulty, DEFECT_MESSAGE);
  }

  private static PartitionHost getPartitionHost(Node node) throws ReflectiveOperationException {
    Field field = Node.class.getDeclaredField("partitionHost");
    field.setAccessible(true);
    return (PartitionHost) field.get(node);
  }
}
