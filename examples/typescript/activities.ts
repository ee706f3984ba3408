// A step can run again if its worker crashes before reporting the result, or if a site fails before
// replicating it. Each step therefore passes an idempotency key to the other system. Derive that
// key from business data, because activity IDs differ between branches of a history.
import type { Shipment, TrackingEvent } from './model';

/** Reserves the price on the customer's account and returns the reference of the hold. */
export async function holdPayment(shipment: Shipment): Promise<string> {
  return submitRequest(`hold/${shipment.id}`);
}

/** Returns the reference of the customs declaration. */
export async function fileCustoms(shipment: Shipment): Promise<string> {
  return submitRequest(`customs/${shipment.id}`);
}

/** Returns the reference of the booking. */
export async function bookCarrier(_shipment: Shipment, customsReference: string): Promise<string> {
  return submitRequest(`booking/${customsReference}`);
}

export async function notifyCustomer(shipment: Shipment, event: TrackingEvent): Promise<void> {
  submitRequest(`notice/${shipment.id}/${event.location}`);
}

/** Charges the held amount and returns it, in cents. */
export async function capturePayment(shipment: Shipment, holdReference: string): Promise<number> {
  submitRequest(`capture/${holdReference}`);
  return shipment.priceCents;
}

/** Simulates the bank, customs or the carrier, and returns the partner's reference. */
function submitRequest(idempotencyKey: string): string {
  console.log('request', idempotencyKey);
  return idempotencyKey;
}
