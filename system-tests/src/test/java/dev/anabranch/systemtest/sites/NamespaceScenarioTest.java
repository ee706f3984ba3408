package dev.anabranch.systemtest.sites;

import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.operatorservice.v1.DeleteNamespaceRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.replication.v1.ClusterReplicationConfig;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkerRequest;
import io.temporal.api.workflowservice.v1.ListWorkersRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RegisterNamespaceRequest;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class NamespaceScenarioTest {
  private static final Step AWAIT_ARRIVAL = new Step.AwaitSignal("arrived");

  @Test
  void changeOfTheActiveClusterIsAGracefulFailover() {
    Scenario scenario = Scenario.start(SMALL);
    UpdateNamespaceRequest.Builder request =
        UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.getReplicationConfigBuilder().setActiveClusterName("west");

    var response =
        scenario
            .getSite("central")
            .getClient()
            .call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), request.build());

    assertThat(response.getReplicationConfig().getActiveClusterName()).isEqualTo("west");
    assertThat(response.getFailoverVersion()).isEqualTo(12);
    scenario.getSite("west").getClient().startWorkflow("shipment", AWAIT_ARRIVAL);
    scenario.finish();
  }

  @Test
  void namespacesAreActiveAtDifferentSitesAndMoveIndependently() {
    Scenario scenario = Scenario.start(SMALL);
    scenario.createNamespace("billing", "west", SettingsUpdate.getDefaultInstance());

    scenario.createClient("central", "billing").failOverByForce();

    scenario.createClient("central", "billing").startWorkflow("invoice", AWAIT_ARRIVAL);
    scenario.getSite("east").getClient().startWorkflow("shipment", AWAIT_ARRIVAL);
    assertThatThrownBy(
            () -> scenario.createClient("east", "billing").startWorkflow("refund", AWAIT_ARRIVAL))
        .hasMessageContaining("central");
    scenario.finish();
  }

  @Test
  void namespaceOfOneSiteAcceptsWritesWhileIsolatedAndAfterARestartNeedsADeclaration() {
    Scenario scenario = Scenario.start(SMALL);
    SimulatedSite west = scenario.getSite("west");
    west.getClient()
        .call(
            WorkflowServiceGrpc.getRegisterNamespaceMethod(),
            RegisterNamespaceRequest.newBuilder()
                .setNamespace("local")
                .addClusters(ClusterReplicationConfig.newBuilder().setClusterName("west"))
                .build());
    scenario.runFor(Duration.ofSeconds(2));

    west.isolate();
    scenario.runFor(Duration.ofSeconds(10));
    ScenarioClient client = scenario.createClient("west", "local");
    assertThat(client.startWorkflow("invoice", AWAIT_ARRIVAL)).isNotEmpty();

    west.cutPower();
    west.startNodes();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(client.describeNamespace().getWritablePartitionCount()).isZero();
    client.call(
        AdminServiceGrpc.getDeclareSitesLostMethod(),
        DeclareSitesLostRequest.newBuilder()
            .addLostSites("east")
            .addLostSites("central")
            .setConfirmed(true)
            .build());

    assertThat(client.startWorkflow("report", AWAIT_ARRIVAL)).isNotEmpty();
  }

  @Test
  void registrationWithoutSitesReplicatesToAllSites() {
    Scenario scenario = Scenario.start(SMALL);
    ScenarioClient west = scenario.createClient("west", "billing");

    west.call(
        WorkflowServiceGrpc.getRegisterNamespaceMethod(),
        RegisterNamespaceRequest.newBuilder().setNamespace("billing").build());

    assertThat(west.describeNamespace().getNamespace().getSitesList())
        .containsExactly("east", "central", "west");
    west.startWorkflow("invoice", AWAIT_ARRIVAL);
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(scenario.createClient("east", "billing").listRuns()).hasSize(1);
  }

  @Test
  void siteThatLacksANamespaceRefusesCountsPollsAndLists() {
    Scenario scenario = Scenario.start(SMALL);
    scenario
        .getSite("west")
        .getClient()
        .call(
            WorkflowServiceGrpc.getRegisterNamespaceMethod(),
            RegisterNamespaceRequest.newBuilder()
                .setNamespace("local")
                .addClusters(ClusterReplicationConfig.newBuilder().setClusterName("west"))
                .build());
    scenario.runFor(Duration.ofSeconds(2));
    ScenarioClient east = scenario.createClient("east", "local");
    var count = CountWorkflowExecutionsRequest.newBuilder().setNamespace("local").build();
    String expectedMessage = "Namespace local is not stored at site east";

    assertThatThrownBy(
            () -> east.callOnce(WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(), count))
        .hasMessageContaining(expectedMessage);
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace("local")
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .build();
    assertThatThrownBy(
            () -> east.callOnce(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll))
        .hasMessageContaining(expectedMessage);
    var workers = ListWorkersRequest.newBuilder().setNamespace("local").build();
    assertThatThrownBy(() -> east.callOnce(WorkflowServiceGrpc.getListWorkersMethod(), workers))
        .hasMessageContaining(expectedMessage);
    var worker =
        DescribeWorkerRequest.newBuilder().setNamespace("local").setWorkerInstanceKey("1").build();
    assertThatThrownBy(() -> east.callOnce(WorkflowServiceGrpc.getDescribeWorkerMethod(), worker))
        .hasMessageContaining(expectedMessage);
    assertThatThrownBy(east::listRollbacks).hasMessageContaining(expectedMessage);
    assertThatThrownBy(east::listRuns).hasMessageContaining(expectedMessage);
  }

  @Test
  void registrationRefusesAUsedNameAnUnknownSiteAndAnInvalidRetention() {
    ScenarioClient client = Scenario.start(SMALL).getSite("east").getClient();
    RegisterNamespaceRequest request =
        RegisterNamespaceRequest.newBuilder().setNamespace("new").build();

    assertRefused(client, request.toBuilder().setNamespace(Scenario.NAMESPACE), "already exists");
    assertRefused(client, request.toBuilder().setNamespace("a b"), "no whitespace");
    assertRefused(
        client, request.toBuilder().setActiveClusterName("north"), "Unknown site 'north'");
    assertRefused(
        client,
        request.toBuilder().setWorkflowExecutionRetentionPeriod(Durations.fromSeconds(-1)),
        "retention must be between");
  }

  @Test
  void nameOfADeletedNamespaceCanBeReusedWithoutItsWorkflows() {
    Scenario scenario = Scenario.start(SMALL);
    ScenarioClient client = scenario.getSite("east").getClient();
    client.startWorkflow("shipment", AWAIT_ARRIVAL);

    client.call(
        OperatorServiceGrpc.getDeleteNamespaceMethod(),
        DeleteNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build());
    assertThatThrownBy(() -> client.signalWorkflow("shipment", "arrived"))
        .hasMessageContaining("is not found");
    scenario.createNamespace(Scenario.NAMESPACE, "east", SettingsUpdate.getDefaultInstance());

    assertThat(
            client
                .call(
                    WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
                    scenario.getRequests().createList())
                .getExecutionsList())
        .isEmpty();
  }

  private static void assertRefused(
      ScenarioClient client, RegisterNamespaceRequest.Builder request, String expectedMessage) {
    assertThatThrownBy(
            () -> client.call(WorkflowServiceGrpc.getRegisterNamespaceMethod(), request.build()))
        .hasMessageContaining(expectedMessage);
  }
}
