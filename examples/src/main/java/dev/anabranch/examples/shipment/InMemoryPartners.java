package dev.anabranch.examples.shipment;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Simulates the bank, customs and the carrier, and counts requests by idempotency key. */
public final class InMemoryPartners implements ShipmentActivities {
  private final Map<String, Integer> requestCountsByKey = new ConcurrentHashMap<>();

  @Override
  public String holdPayment(Shipment shipment) {
    return submitRequest("hold/" + shipment.id());
  }

  @Override
  public String fileCustoms(Shipment shipment) {
    return submitRequest("customs/" + shipment.id());
  }

  @Override
  public String bookCarrier(Shipment shipment, String customsReference) {
    return submitRequest("booking/" + customsReference);
  }

  @Override
  public void notifyCustomer(Shipment shipment, TrackingEvent event) {
    submitRequest("notice/" + shipment.id() + "/" + event.location());
  }

  @Override
  public long capturePayment(Shipment shipment, String holdReference) {
    submitRequest("capture/" + holdReference);
    return shipment.priceCents();
  }

  /** Returns how many requests arrived with each idempotency key. */
  public Map<String, Integer> getRequestCounts() {
    return Map.copyOf(requestCountsByKey);
  }

  /** Returns the partner's reference, which is the same for a repeated request. */
  private String submitRequest(String idempotencyKey) {
    requestCountsByKey.merge(idempotencyKey, 1, Integer::sum);
    return idempotencyKey;
  }
}
