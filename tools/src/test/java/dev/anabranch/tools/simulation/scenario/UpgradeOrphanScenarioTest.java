package dev.anabranch.tools.simulation.scenario;

import static dev.anabranch.tools.simulation.scenario.ManualTasks.assertNoTask;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.completeTask;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.createChildStart;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.createCompletion;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.VirtualEnvironment;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A child and its abandoned child start under format version 1, and the child's start loses. */
final class UpgradeOrphanScenarioTest {
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(5);

  private final Scenario scenario =
      Scenario.start(
          FailoverFixture.SMALL.withUnconfirmedMessages(),
          new VirtualEnvironment(1),
          FormatVersions.VERSION_1);
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @BeforeEach
  void loseStart() {
    ManualTasks.startWorkflow(scenario, "shipment", "Shipment");
    scenario.awaitReplication();
    NetworkFault hold = scenario.getSite("east").holdReplication();
    AbandonedChildScenarioTest.startDescendants(scenario.getSite("east").getClient(), 1);
    scenario.runFor(DELIVERY_DELAY);
    west.failOverByForce();
    west.signalWorkflow("shipment", "rival");
    hold.heal();
    scenario.runFor(DELIVERY_DELAY);
    assertThat(getFormatVersion()).isEqualTo(FormatVersions.VERSION_1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orphanAndItsChildWaitForTheAdoption(boolean isUpgraded) {
    if (isUpgraded) {
      upgradeSites();
    }
    assertNothingIsDispatched();
    assertThat(west.listRollbacks())
        .flatMap(RollbackRecord::getInputsList)
        .anyMatch(input -> input.getChild().getWorkflowId().equals("leg"));

    completeTask(west, "Shipment", List.of(createChildStart("leg", "Leg")));
    completeTask(west, "Leg", List.of(createCompletion()));
    west.terminateWorkflow("shipment");
    scenario.runFor(DELIVERY_DELAY);
    completeTask(west, "Stop", List.of(createCompletion()));

    assertStatuses(WORKFLOW_EXECUTION_STATUS_COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orphanAndItsChildEndWhenTheParentCloses(boolean isUpgraded) {
    if (isUpgraded) {
      upgradeSites();
    }
    west.terminateWorkflow("shipment");
    scenario.runFor(DELIVERY_DELAY);

    assertNothingIsDispatched();
    assertStatuses(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orphanYieldsItsWorkflowIdWhateverTheReusePolicy(boolean isUpgraded) {
    if (isUpgraded) {
      upgradeSites();
    }
    Command.Builder start = createChildStart("leg", "Detour").toBuilder();
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE);

    completeTask(west, "Shipment", List.of(start.build()));
    scenario.runFor(DELIVERY_DELAY);

    assertThat(west.describeRun("leg", "").getWorkflowExecutionInfo().getType().getName())
        .isEqualTo("Detour");
    assertNothingIsDispatched();
  }

  private void upgradeSites() {
    scenario.getSites().forEach(SimulatedSite::upgradeFormat);
    west.pollUntil(
        "the current format version",
        this::getFormatVersion,
        version -> version == FormatVersions.CURRENT);
    west.awaitActive();
  }

  private int getFormatVersion() {
    return west.describeNamespace().getDeploymentFormatVersion();
  }

  private void assertNothingIsDispatched() {
    assertNoTask(scenario, west, "Leg");
    assertNoTask(scenario, west, "Stop");
  }

  private void assertStatuses(WorkflowExecutionStatus expectedStatus) {
    assertThat(List.of("leg", "stop-0"))
        .map(workflowId -> west.describeRun(workflowId, "").getWorkflowExecutionInfo().getStatus())
        .containsOnly(expectedStatus);
  }
}
