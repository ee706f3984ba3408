package dev.anabranch.testkit.demo;

import com.google.common.collect.ImmutableMultiset;
import dev.anabranch.examples.shipment.Receipt;
import dev.anabranch.examples.shipment.Shipment;
import dev.anabranch.examples.shipment.ShipmentMain;
import dev.anabranch.examples.shipment.ShipmentWorkflow;
import dev.anabranch.examples.shipment.TrackingEvent;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One shipment of the demo, and the tracking signals that a site has accepted for it. */
final class DemoShipment {
  private static final int RESULT_TIMEOUT_SECONDS = 90;

  private final Shipment shipment;
  private final List<String> acceptedLocations = new CopyOnWriteArrayList<>();

  DemoShipment(int index) {
    shipment = new Shipment("shipment-" + index, "Busan", "Leeds", 100_000 + index);
  }

  String getWorkflowId() {
    return shipment.id();
  }

  int getSignalCount() {
    return acceptedLocations.size();
  }

  /** Returns the steps that precede delivery: three, and one for each accepted signal. */
  int getExpectedStepCount() {
    return 3 + acceptedLocations.size();
  }

  void start(SiteClient site) {
    ShipmentMain.startShipment(site.getWorkflowClient(), shipment);
  }

  void cancel(SiteClient site) {
    WorkflowStub.fromTyped(createStub(site)).cancel();
  }

  void reportLocation(SiteClient site, String location) {
    boolean delivered = location.equals(shipment.destination());
    createStub(site).reportTracking(new TrackingEvent(location, delivered));
    acceptedLocations.add(location);
  }

  Receipt waitForReceipt(SiteClient site) throws IOException {
    try {
      return WorkflowStub.fromTyped(createStub(site))
          .getResult(RESULT_TIMEOUT_SECONDS, TimeUnit.SECONDS, Receipt.class);
    } catch (TimeoutException exception) {
      throw new IOException(shipment.id() + " did not complete", exception);
    }
  }

  /** A re-injected signal follows those that the new site accepted, so the order is not checked. */
  boolean isCorrect(Receipt receipt) {
    String customsReference = "customs/" + shipment.id();
    return receipt.customsReference().equals(customsReference)
        && receipt.bookingReference().equals("booking/" + customsReference)
        && receipt.chargedCents() == shipment.priceCents()
        && ImmutableMultiset.copyOf(receipt.route())
            .equals(ImmutableMultiset.copyOf(acceptedLocations));
  }

  private ShipmentWorkflow createStub(SiteClient site) {
    return site.getWorkflowClient().newWorkflowStub(ShipmentWorkflow.class, shipment.id());
  }
}
