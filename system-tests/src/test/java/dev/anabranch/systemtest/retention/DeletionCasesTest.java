package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.RetentionFixture;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The final check of each test compares every site's count of runs with its list. */
class DeletionCasesTest extends RetentionFixture {
  DeletionCasesTest() {
    super(OPTIONS);
  }

  @Test
  void concurrentDeletionsOfAnEarlierRunSubtractItOnce() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    IntStream.range(0, 5).forEach(_ -> Futures.logUnexpectedFailure(startDeletion(east, runId)));
    scenario.runFor(Duration.ofSeconds(1));
    finishScenario();

    assertThat(east.getClient().listRuns()).hasSize(1);
  }

  @Test
  void deletionOfALostRunSubtractsNothing() {
    east.holdReplication();
    String lostRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    central.getClient().failOverByForce();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();

    scenario.getScheduler().awaitResult(startDeletion(central, lostRunId));
    finishScenario();

    assertThat(central.getClient().listRuns()).hasSize(1);
  }

  @Test
  void isolatedSiteKeepsTheHistoryOfADeletionThatNoOtherSiteHas() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    IntStream.range(0, 20).forEach(_ -> sendSignal(east, "fills the log"));
    PaymentFixture.completeWorkflowTask(east, PaymentFixture.createCompletion().toBuilder());
    east.getClient().pollUntil("the expiry of the run", east.getClient()::listRuns, List::isEmpty);
    east.isolate();
    central.getClient().failOverByForce();
    sendSignal(central, "rival");

    scenario.runFor(Duration.ofSeconds(100));
    assertThat(east.getCounterTotal("anabranch.retention.purges")).isZero();
    finishScenario();

    assertThat(getSignals(east)).hasSize(21);
  }

  private CompletableFuture<?> startDeletion(SimulatedSite site, String runId) {
    var request =
        scenario.getRequests().createDelete(RequestFactory.createExecution(WORKFLOW_ID, runId));
    return site.getClient()
        .getChannel()
        .callWithRetries(WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(), request);
  }
}
