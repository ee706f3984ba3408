package dev.anabranch.examples.shipment;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import java.io.File;
import java.io.UncheckedIOException;
import java.util.UUID;
import javax.net.ssl.SSLException;

/** Runs a worker and one shipment. The optional argument is the server's address. */
public final class ShipmentMain {
  private ShipmentMain() {}

  public static void main(String[] arguments) {
    String address = arguments.length > 0 ? arguments[0] : "127.0.0.1:7233";
    WorkflowServiceStubs service =
        WorkflowServiceStubs.newServiceStubs(createConnectionOptions(address).build());
    WorkflowClient client = WorkflowClient.newInstance(service);
    WorkerFactory workers = startWorker(client, new InMemoryPartners());
    try {
      Shipment shipment = new Shipment("shipment-" + UUID.randomUUID(), "Busan", "Leeds", 184_000);
      ShipmentWorkflow workflow = startShipment(client, shipment);
      workflow.reportTracking(new TrackingEvent("Singapore", false));
      workflow.reportTracking(new TrackingEvent("Leeds", true));
      System.out.println(WorkflowStub.fromTyped(workflow).getResult(Receipt.class));
    } finally {
      workers.shutdownNow();
      service.shutdownNow();
    }
  }

  /** Uses TLS if ANABRANCH_TLS_CA_FILE is set, and sends ANABRANCH_API_KEY if that is set. */
  public static WorkflowServiceStubsOptions.Builder createConnectionOptions(String address) {
    WorkflowServiceStubsOptions.Builder options =
        WorkflowServiceStubsOptions.newBuilder().setTarget(address);
    String caFile = System.getenv("ANABRANCH_TLS_CA_FILE");
    String apiKey = System.getenv("ANABRANCH_API_KEY");
    if (caFile != null) {
      try {
        options.setSslContext(GrpcSslContexts.forClient().trustManager(new File(caFile)).build());
      } catch (SSLException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return apiKey == null ? options : options.addApiKey(() -> apiKey);
  }

  public static WorkerFactory startWorker(WorkflowClient client, ShipmentActivities activities) {
    WorkerFactory workers = WorkerFactory.newInstance(client);
    Worker worker = workers.newWorker(ShipmentWorkflow.TASK_QUEUE);
    worker.registerWorkflowImplementationTypes(TrackedShipmentWorkflow.class);
    worker.registerActivitiesImplementations(activities);
    workers.start();
    return workers;
  }

  public static ShipmentWorkflow startShipment(WorkflowClient client, Shipment shipment) {
    WorkflowOptions options =
        WorkflowOptions.newBuilder()
            .setWorkflowId(shipment.id())
            .setTaskQueue(ShipmentWorkflow.TASK_QUEUE)
            .build();
    ShipmentWorkflow workflow = client.newWorkflowStub(ShipmentWorkflow.class, options);
    WorkflowClient.start(workflow::runShipment, shipment);
    return workflow;
  }
}
