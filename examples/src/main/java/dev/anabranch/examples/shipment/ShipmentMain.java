package dev.anabranch.examples.shipment;

import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import java.util.UUID;

/** Runs a worker and one shipment. The optional argument is the server's address. */
public final class ShipmentMain {
  private ShipmentMain() {}

  public static void main(String[] arguments) {
    String address = arguments.length > 0 ? arguments[0] : "127.0.0.1:7233";
    WorkflowServiceStubs service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder().setTarget(address).build());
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
