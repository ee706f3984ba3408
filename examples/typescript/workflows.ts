// The workflow's logic. It is ordinary Temporal code, with nothing about sites or failover.
import {
  condition,
  defineQuery,
  defineSignal,
  proxyActivities,
  setHandler,
} from '@temporalio/workflow';
import type * as activities from './activities';
import type { Receipt, Shipment, TrackingEvent } from './model';

const steps = proxyActivities<typeof activities>({ startToCloseTimeout: '10s' });

export const reportTracking = defineSignal<[TrackingEvent]>('reportTracking');

/** Returns the locations that the customer has been told about. */
export const getRoute = defineQuery<string[]>('getRoute');

/** Holds the payment, files with customs, books a carrier and tracks the goods to delivery. */
export async function runShipment(shipment: Shipment): Promise<Receipt> {
  const unprocessedEvents: TrackingEvent[] = [];
  const route: string[] = [];
  setHandler(reportTracking, (event) => void unprocessedEvents.push(event));
  setHandler(getRoute, () => route);

  const holdReference = await steps.holdPayment(shipment);
  const customsReference = await steps.fileCustoms(shipment);
  const bookingReference = await steps.bookCarrier(shipment, customsReference);
  let delivered = false;
  while (!delivered || unprocessedEvents.length > 0) {
    await condition(() => unprocessedEvents.length > 0);
    for (const event of unprocessedEvents.splice(0)) {
      await steps.notifyCustomer(shipment, event);
      route.push(event.location);
      delivered ||= event.delivered;
    }
  }
  const chargedCents = await steps.capturePayment(shipment, holdReference);
  return { customsReference, bookingReference, chargedCents, route };
}
