package dev.anabranch.systemtest.random;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.simulator.ControlLoad;
import dev.anabranch.simulator.RelatedWorkflowLoad;
import dev.anabranch.simulator.Workload;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import io.temporal.api.common.v1.Payloads;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random control operations that two sites confirm, before the third declares both lost. */
final class DeclaredLossSimulationTest {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(8);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void eachAcknowledgedOperationThatRollsBackIsListedAsDropped(long seed) {
    Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withSeed(seed).withNodesPerSite(1));
    scenario.expectConfirmedControlOperations();
    scenario.getSites().forEach(SimulatedSite::startWorker);
    Workload workload = new Workload(scenario, Scenario.NAMESPACE, Duration.ofMinutes(1));
    new ControlLoad(scenario, workload).start();
    holdReplication(scenario);
    forkWorkflows(scenario, workload, ".*-control-\\d+");

    assertThat(scenario.getSite("west").getClient().listRollbacks())
        .flatExtracting(RollbackRecord::getInputsList)
        .anyMatch(input -> input.getOutcome() == InputOutcome.INPUT_OUTCOME_DROPPED);
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void orphansGetNoTasksAndLoseNoSignals(long seed) {
    Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withSeed(seed).withNodesPerSite(1));
    scenario.getSites().forEach(SimulatedSite::startWorker);
    Workload workload = new Workload(scenario, Scenario.NAMESPACE, Duration.ofMinutes(1));
    new RelatedWorkflowLoad(scenario, workload, /* hasLongChildren= */ true).start();
    holdReplication(scenario);
    scenario.waitUntil("a confirmed child start that west lacks", () -> hasStrandedChild(scenario));
    forkWorkflows(scenario, workload, "[^/]*");

    assertThat(scenario.getSite("west").getClient().listRollbacks())
        .flatExtracting(RollbackRecord::getInputsList)
        .anyMatch(RolledBackInput::hasChild);
    scenario.finish();
  }

  private static void holdReplication(Scenario scenario) {
    scenario.runFor(PHASE_DURATION);
    DeclaredLoss.holdReplicationTo(scenario, "west");
    scenario.runFor(PHASE_DURATION);
  }

  private static boolean hasStrandedChild(Scenario scenario) {
    return scenario.getLedger().getTrees().stream()
        .filter(tree -> !tree.getWorkflowId().contains("/"))
        .flatMap(tree -> tree.getTransitions().stream())
        .filter(transition -> transition.isStoredAt("central") && !transition.isStoredAt("west"))
        .flatMap(transition -> transition.getRecords().stream())
        .anyMatch(
            record -> record.getEvent().hasStartChildWorkflowExecutionInitiatedEventAttributes());
  }

  /** Makes west lose confirmed history, and fork each workflow that matches {@code idPattern}. */
  private static void forkWorkflows(Scenario scenario, Workload workload, String idPattern) {
    DeclaredLoss.declareOtherSitesLost(scenario, "west");
    List<String> workflowIds =
        scenario.getLedger().getTrees().stream()
            .map(WorkflowTree::getWorkflowId)
            .filter(id -> id.matches(idPattern))
            .toList();
    for (String workflowId : workflowIds) {
      Payloads input = scenario.getScripts().registerScript(List.of());
      scenario
          .getSite("west")
          .getClient()
          .call(
              getSignalWithStartWorkflowExecutionMethod(),
              scenario.getRequests().createSignalWithStart(workflowId, input, "rival"));
    }
    workload.stop();

    DeclaredLoss.returnLostSites(scenario);
  }
}
