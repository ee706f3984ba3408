package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.examples.shipment.InMemoryPartners;
import dev.anabranch.examples.shipment.Receipt;
import dev.anabranch.examples.shipment.Shipment;
import dev.anabranch.examples.shipment.ShipmentMain;
import dev.anabranch.examples.shipment.ShipmentWorkflow;
import dev.anabranch.examples.shipment.TrackingEvent;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import io.temporal.client.WorkflowStub;
import io.temporal.worker.WorkerFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RollingRestartIT {
  private static final int SHIPMENT_COUNT = 10;

  @Test
  void clientsWaitingForResultsDoNotNoticeARollingRestart(@TempDir Path directory)
      throws Exception {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(1, 3)
            .setPartitionCount(3)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    try (LocalCluster cluster =
            LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
        SiteClient client = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      InMemoryPartners partners = new InMemoryPartners();
      WorkerFactory workers = ShipmentMain.startWorker(client.getWorkflowClient(), partners);
      List<ShipmentWorkflow> shipments =
          IntStream.range(0, SHIPMENT_COUNT)
              .mapToObj(
                  index ->
                      ShipmentMain.startShipment(
                          client.getWorkflowClient(),
                          new Shipment("s" + index, "Busan", "Leeds", 1)))
              .toList();
      List<CompletableFuture<Receipt>> receipts =
          shipments.stream()
              .map(shipment -> WorkflowStub.fromTyped(shipment).getResultAsync(Receipt.class))
              .toList();

      List<String> nodes = List.of("east-1", "east-2", "east-3");
      for (String node : nodes) {
        shipments.forEach(shipment -> shipment.reportTracking(new TrackingEvent(node, false)));
        cluster.stop(node);
        cluster.start(node);
        cluster.waitUntilReady(node);
      }
      shipments.forEach(shipment -> shipment.reportTracking(new TrackingEvent("Leeds", true)));

      for (CompletableFuture<Receipt> receipt : receipts) {
        assertThat(receipt.get(2, TimeUnit.MINUTES).route())
            .containsExactly("east-1", "east-2", "east-3", "Leeds");
      }
      assertThat(partners.getRequestCounts().values()).containsOnly(1);
      workers.shutdownNow();
    }
  }
}
