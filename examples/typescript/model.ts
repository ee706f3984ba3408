/** An order to move goods. Its `id` is also the workflow ID. */
export interface Shipment {
  id: string;
  origin: string;
  destination: string;
  priceCents: number;
}

/** A carrier's report that a shipment has reached `location`. */
export interface TrackingEvent {
  location: string;
  delivered: boolean;
}

/** The result of a delivered shipment. `route` lists the reported locations. */
export interface Receipt {
  customsReference: string;
  bookingReference: string;
  chargedCents: number;
  route: string[];
}
