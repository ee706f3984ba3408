package dev.anabranch.examples.shipment;

import io.temporal.activity.ActivityOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The workflow's logic. It is ordinary Temporal code, with nothing about sites or failover. */
public final class TrackedShipmentWorkflow implements ShipmentWorkflow {
  private final ShipmentActivities activities =
      Workflow.newActivityStub(
          ShipmentActivities.class,
          ActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofSeconds(10)).build());
  private final Queue<TrackingEvent> unprocessedEvents = new ArrayDeque<>();
  private final List<String> route = new ArrayList<>();

  @Override
  public Receipt runShipment(Shipment shipment) {
    String holdReference = activities.holdPayment(shipment);
    String customsReference = activities.fileCustoms(shipment);
    String bookingReference = activities.bookCarrier(shipment, customsReference);
    trackUntilDelivered(shipment);
    long chargedCents = activities.capturePayment(shipment, holdReference);
    return new Receipt(customsReference, bookingReference, chargedCents, route);
  }

  @Override
  public void reportTracking(TrackingEvent event) {
    unprocessedEvents.add(event);
  }

  @Override
  public List<String> getRoute() {
    return route;
  }

  private void trackUntilDelivered(Shipment shipment) {
    boolean delivered = false;
    while (!delivered || !unprocessedEvents.isEmpty()) {
      Workflow.await(() -> !unprocessedEvents.isEmpty());
      TrackingEvent event = unprocessedEvents.remove();
      activities.notifyCustomer(shipment, event);
      route.add(event.location());
      delivered |= event.delivered();
    }
  }
}
