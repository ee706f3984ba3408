package dev.anabranch.systemtest.console;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.util.Durations;
import dev.anabranch.examples.shipment.InMemoryPartners;
import dev.anabranch.examples.shipment.Shipment;
import dev.anabranch.examples.shipment.ShipmentMain;
import dev.anabranch.examples.shipment.ShipmentWorkflow;
import dev.anabranch.examples.shipment.TrackingEvent;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.server.config.ConfigFile;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.worker.WorkerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Forks some shipments on three sites, then runs {@code src/test/console/console.test.js} in
 * headless Chromium. That test saves a screenshot of every page in {@code target/console}.
 */
@Tag("external")
final class ConsoleIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final String HTML = "<img src=x onerror=alert(1)><script>alert(2)</script>";
  private static final List<String> WORKFLOW_IDS = List.of("shipment-4711", "shipment-4712", HTML);

  private static final List<String> ODD_IDS =
      List.of("stock in transit", "order=17", "DOMAIN\\user\\42");
  private static final ObjectMapper JSON = new ObjectMapper();

  @Test
  void showsAForkedHistoryAndFailsOver(@TempDir Path directory) throws Exception {

    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(3, 3)
            .setPartitionCount(4)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    try (LocalCluster cluster =
        LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS)) {
      startIdleWorkflows(cluster);
      repeatCharge(cluster);
      forkShipments(cluster);
      NodeConfig config =
          ConfigFile.readConfig(
              cluster.getDataDirectory("east-1").resolveSibling("node.yaml"), Map.of());

      BrowserTests.runTestFile(
          "console.test.js",
          Map.of(
              "CONSOLE_URL",
              "http://" + config.listen().http() + "/",
              "HTML_TEXT",
              HTML,
              "ODD_IDS",
              JSON.writeValueAsString(ODD_IDS),
              "CLUSTER_STATUS",
              JSON.writeValueAsString(cluster.getStatus())));
    }
  }

  /** Each odd ID gets two terminated runs, and is the prefix of a newer ID. */
  private static void startIdleWorkflows(LocalCluster cluster) throws IOException {
    try (SiteClient east = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      for (String id : ODD_IDS) {
        for (String workflowId : List.of(id, id, id + "x".repeat(200))) {
          WorkflowOptions options =
              WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue("idle").build();
          WorkflowStub workflow = east.getWorkflowClient().newUntypedWorkflowStub("Idle", options);
          workflow.start(Map.of("cents", Long.MAX_VALUE));
          workflow.terminate("not needed");
        }
      }
    }
  }

  /** Lets the first attempt of a standalone activity time out, and completes the second. */
  private static void repeatCharge(LocalCluster cluster) throws IOException {
    try (SiteClient east = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      var poll =
          PollActivityTaskQueueRequest.newBuilder()
              .setNamespace(LocalCluster.NAMESPACE)
              .setTaskQueue(TaskQueue.newBuilder().setName("charges"))
              .setIdentity("billing-1")
              .build();
      east.getWorkflowService()
          .startActivityExecution(
              StartActivityExecutionRequest.newBuilder()
                  .setNamespace(LocalCluster.NAMESPACE)
                  .setActivityId("charge-17")
                  .setRequestId("charge-17")
                  .setActivityType(ActivityType.newBuilder().setName("ChargeCard"))
                  .setTaskQueue(poll.getTaskQueue())
                  .setInput(SdkPayloads.encodeValue(Map.of("cents", 950)))
                  .setStartToCloseTimeout(Durations.fromSeconds(3))
                  .build());
      east.getWorkflowService().pollActivityTaskQueue(poll);
      east.getWorkflowService()
          .respondActivityTaskCompleted(
              RespondActivityTaskCompletedRequest.newBuilder()
                  .setNamespace(LocalCluster.NAMESPACE)
                  .setTaskToken(
                      east.getWorkflowService().pollActivityTaskQueue(poll).getTaskToken())
                  .setResult(SdkPayloads.encodeValue(HTML))
                  .build());
    }
  }

  /** Leaves west active with a signal that central lacks, because west's replication is held. */
  private static void forkShipments(LocalCluster cluster) throws IOException {
    try (SiteClient east = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE);
        SiteClient west = new SiteClient(cluster.getAddress("west"), LocalCluster.NAMESPACE)) {
      WorkerFactory eastWorkers =
          ShipmentMain.startWorker(east.getWorkflowClient(), new InMemoryPartners());
      WorkerFactory westWorkers =
          ShipmentMain.startWorker(west.getWorkflowClient(), new InMemoryPartners());
      WORKFLOW_IDS.forEach(
          id ->
              ShipmentMain.startShipment(
                  east.getWorkflowClient(), new Shipment(id, HTML, "Leeds", 184_000)));
      reportLocation(east, "Busan");
      Polling.waitUntil(
          "replication has caught up",
          TIMEOUT,
          () ->
              east.describeNamespace().getLagsList().stream()
                  .allMatch(lag -> lag.getEntryCount() == 0));
      cluster.holdReplication("east");
      reportLocation(east, "Singapore");
      west.getAdminService()
          .failoverNamespace(
              FailoverNamespaceRequest.newBuilder()
                  .setNamespace(LocalCluster.NAMESPACE)
                  .setTargetSite("west")
                  .setForce(true)
                  .build());
      reportLocation(west, "Suez");
      cluster.heal();
      waitForLocation(west, "Singapore");
      Polling.waitUntil(
          "east has the re-injected signals",
          TIMEOUT,
          () -> countReinjectedSignals(east) == WORKFLOW_IDS.size());
      cluster.holdReplication("west");
      reportLocation(west, "Rotterdam");
      eastWorkers.shutdownNow();
      westWorkers.shutdownNow();
    }
  }

  private static void reportLocation(SiteClient site, String location) throws IOException {
    WORKFLOW_IDS.forEach(
        id -> getShipment(site, id).reportTracking(new TrackingEvent(location, false)));
    waitForLocation(site, location);
  }

  private static void waitForLocation(SiteClient site, String location) throws IOException {
    Polling.waitUntil(
        "the shipments are in " + location,
        TIMEOUT,
        () ->
            WORKFLOW_IDS.stream()
                .allMatch(id -> getShipment(site, id).getRoute().contains(location)));
  }

  private static ShipmentWorkflow getShipment(SiteClient site, String workflowId) {
    return site.getWorkflowClient().newWorkflowStub(ShipmentWorkflow.class, workflowId);
  }

  private static long countReinjectedSignals(SiteClient site) {
    return site
        .getAdminService()
        .listRollbacks(
            ListRollbacksRequest.newBuilder().setNamespace(LocalCluster.NAMESPACE).build())
        .getRollbacksList()
        .stream()
        .flatMap(rollback -> rollback.getInputsList().stream())
        .filter(input -> input.getOutcome() == InputOutcome.INPUT_OUTCOME_REINJECTED)
        .count();
  }
}
