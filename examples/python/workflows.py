"""The workflow's logic. It is ordinary Temporal code, with nothing about sites or failover."""

import asyncio
from datetime import timedelta

from temporalio import workflow

with workflow.unsafe.imports_passed_through():
    import activities
    from model import Receipt, Shipment, TrackingEvent

STEP_TIMEOUT = timedelta(seconds=10)


@workflow.defn
class ShipmentWorkflow:
    """Holds the payment, files with customs, books a carrier and tracks the goods to delivery."""

    def __init__(self) -> None:
        self._events: asyncio.Queue[TrackingEvent] = asyncio.Queue()
        self._route: list[str] = []

    @workflow.run
    async def run_shipment(self, shipment: Shipment) -> Receipt:
        hold_reference = await workflow.execute_activity(
            activities.hold_payment, shipment, start_to_close_timeout=STEP_TIMEOUT
        )
        customs_reference = await workflow.execute_activity(
            activities.file_customs, shipment, start_to_close_timeout=STEP_TIMEOUT
        )
        booking_reference = await workflow.execute_activity(
            activities.book_carrier,
            args=[shipment, customs_reference],
            start_to_close_timeout=STEP_TIMEOUT,
        )
        await self._track_until_delivered(shipment)
        charged_cents = await workflow.execute_activity(
            activities.capture_payment,
            args=[shipment, hold_reference],
            start_to_close_timeout=STEP_TIMEOUT,
        )
        return Receipt(customs_reference, booking_reference, charged_cents, self._route)

    @workflow.signal(name="reportTracking")
    def report_tracking(self, event: TrackingEvent) -> None:
        self._events.put_nowait(event)

    @workflow.query(name="getRoute")
    def get_route(self) -> list[str]:
        """Return the locations that the customer has been told about."""
        return self._route

    async def _track_until_delivered(self, shipment: Shipment) -> None:
        delivered = False
        while not delivered or not self._events.empty():
            event = await self._events.get()
            await workflow.execute_activity(
                activities.notify_customer,
                args=[shipment, event],
                start_to_close_timeout=STEP_TIMEOUT,
            )
            self._route.append(event.location)
            delivered |= event.delivered
