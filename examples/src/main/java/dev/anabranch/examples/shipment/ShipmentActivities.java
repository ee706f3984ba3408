package dev.anabranch.examples.shipment;

import io.temporal.activity.ActivityInterface;

/**
 * The steps that have effects in other systems.
 *
 * <p>A step can run again if its worker crashes before reporting the result, or if a site fails
 * before replicating it. Each step therefore passes an idempotency key to the other system. Derive
 * that key from business data, because activity IDs differ between branches of a history.
 */
@ActivityInterface
public interface ShipmentActivities {
  /** Reserves the price on the customer's account and returns the reference of the hold. */
  String holdPayment(Shipment shipment);

  /** Returns the reference of the customs declaration. */
  String fileCustoms(Shipment shipment);

  /** Returns the reference of the booking. */
  String bookCarrier(Shipment shipment, String customsReference);

  void notifyCustomer(Shipment shipment, TrackingEvent event);

  /** Charges the held amount and returns it, in cents. */
  long capturePayment(Shipment shipment, String holdReference);
}
