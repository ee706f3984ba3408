package dev.anabranch.examples.shipment;

import io.temporal.workflow.QueryMethod;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.util.List;

/** Holds the payment, files with customs, books a carrier and tracks the goods to delivery. */
@WorkflowInterface
public interface ShipmentWorkflow {
  String TASK_QUEUE = "shipments";

  @WorkflowMethod
  Receipt runShipment(Shipment shipment);

  @SignalMethod
  void reportTracking(TrackingEvent event);

  /** Returns the locations that the customer has been told about. */
  @QueryMethod
  List<String> getRoute();
}
