package dev.anabranch.systemtest.branches;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A close that can still roll back has no effect on a parent or a child. */
class RolledBackCloseTest extends ThreeSiteFixture {
  private static final String CHILD_ID = WORKFLOW_ID + "/0";
  private static final Duration DELIVERY_TIME = Duration.ofSeconds(5);

  @Test
  void rolledBackCloseOfTheParentLeavesItsChildOpen() {
    startReplicated(AWAIT_RELEASE);
    PaymentFixture.completeWorkflowTask(east, createChildStartOnOwnQueue());
    awaitEvents(east, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    scenario.awaitReplication();
    east.holdReplication();
    PaymentFixture.completeWorkflowTask(east, PaymentFixture.createCompletion().toBuilder());
    scenario.runFor(DELIVERY_TIME);

    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    finishScenario();

    assertThat(central.getClient().describeRun(CHILD_ID, "").getWorkflowExecutionInfo().getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  @Test
  void rolledBackResultOfAChildDoesNotReachItsParent() {
    startReplicatedChild();
    east.holdReplication();
    east.getClient().signalWorkflow(CHILD_ID, "release");
    east.getClient().awaitResult(CHILD_ID);
    scenario.runFor(DELIVERY_TIME);

    central.getClient().failOverByForce();
    central.getClient().signalWorkflow(CHILD_ID, "rival");
    finishScenario();

    assertThat(getEvents(central, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED))
        .isEmpty();
    central.startWorker();
    central.getClient().awaitResult(WORKFLOW_ID);
  }

  @Test
  void resultReachesTheParentWhileOneStandbyIsDown() {
    startReplicatedChild();
    west.killNodes();

    east.getClient().signalWorkflow(CHILD_ID, "release");

    awaitEvents(east, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
  }

  @Test
  void resultReachesTheParentWhileTheOnlyStandbyIsDown() {
    startReplicatedChild();
    removeCentral();
    west.killNodes();

    east.getClient().signalWorkflow(CHILD_ID, "release");

    awaitEvents(east, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
  }

  @Test
  void standbyThatHadNoLeaseTakesOverOnlyWithTheCloseThatItsParentHasSeen() {
    closeChildWithoutTheStandby();
    east.killNodes();
    scenario.runFor(DELIVERY_TIME);
    west.getClient()
        .call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("west", /* isForced= */ true));
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(catchApiException(() -> signalChildOnce(west)).getCode())
        .isIn(Code.UNAVAILABLE, Code.DEADLINE_EXCEEDED);

    east.startNodes();
    west.getClient().awaitActive();
    assertThat(west.getClient().describeRun(CHILD_ID, "").getWorkflowExecutionInfo().getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED);
    assertThat(listRollbacks(west)).isEmpty();
  }

  @Test
  void standbyThatHadNoLeaseTakesOverOnceTheOtherSiteIsRetired() {
    closeChildWithoutTheStandby();
    east.killNodes();
    scenario.runFor(DELIVERY_TIME);
    west.getClient()
        .call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("west", /* isForced= */ true));
    scenario.runFor(Duration.ofSeconds(30));

    west.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("east").build());

    west.getClient().awaitActive();
    signalChildOnce(west);
  }

  @Test
  void standbyThatHasCaughtUpTakesOverAlone() {
    closeChildWithoutTheStandby();
    scenario.healFaults();
    scenario.runFor(DELIVERY_TIME);
    east.killNodes();

    west.getClient().failOverByForce();

    assertThat(west.getClient().describeRun(CHILD_ID, "").getWorkflowExecutionInfo().getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED);
  }

  /** Ends with west attached again, and without the close, whose result the parent has. */
  private void closeChildWithoutTheStandby() {
    startReplicatedChild();
    removeCentral();
    NetworkFault isolation = west.isolate();
    awaitDetachment(east);
    east.holdReplication();
    east.getClient().signalWorkflow(CHILD_ID, "release");
    awaitEvents(east, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
    isolation.heal();
    scenario.runFor(DELIVERY_TIME);
  }

  private static Command.Builder createChildStartOnOwnQueue() {
    Command.Builder start = PaymentFixture.createChildStart(CHILD_ID, "start");
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .getTaskQueueBuilder()
        .setName("children");
    return start;
  }

  private void signalChildOnce(SimulatedSite site) {
    site.getClient()
        .callOnce(
            WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
            scenario.getRequests().createSignal(CHILD_ID, "rival"));
  }

  private void removeCentral() {
    east.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .addSites("east")
                .addSites("west")
                .build());
    east.getClient()
        .pollUntil(
            "the removal of central",
            east.getClient()::describeNamespace,
            status -> status.getNamespace().getSitesCount() == 2);
  }

  @Test
  void resultReachesTheParentWhileTheSecondSiteIsJoining() {
    ScenarioClient client = scenario.createClient("east", "local");
    client.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder().setNamespace("local").addSites("east").build());
    client.awaitActive();
    east.holdReplication();
    client.call(
        AdminServiceGrpc.getUpdateNamespaceMethod(),
        UpdateNamespaceRequest.newBuilder()
            .setNamespace("local")
            .addSites("east")
            .addSites("west")
            .build());
    east.startWorker(scenario.getContext("local"), WorkerOptions.JAVA);

    client.startWorkflow(WORKFLOW_ID, new Step.RunChild(List.of()));

    client.awaitResult(WORKFLOW_ID);
    NamespaceRecord joining = client.describeNamespace().getNamespace();
    assertThat(joining.hasSiteChange()).isTrue();
    assertThat(joining.getLaggingSitesList()).containsExactly("west");
    scenario.healFaults();
    client.pollUntil(
        "the catch-up of west",
        client::describeNamespace,
        description -> description.getNamespace().getLaggingSitesCount() == 0);
  }

  private void startReplicatedChild() {
    startReplicatedWithWorker(new Step.RunChild(List.of(AWAIT_RELEASE)));
    awaitEvents(east, EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2);
    scenario.runFor(DELIVERY_TIME);
    scenario.awaitReplication();
  }
}
