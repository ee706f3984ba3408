"""The steps that have effects in other systems.

A step can run again if its worker crashes before reporting the result, or if a site fails before
replicating it. Each step therefore passes an idempotency key to the other system. Derive that key
from business data, because activity IDs differ between branches of a history.
"""

from temporalio import activity

from model import Shipment, TrackingEvent


@activity.defn
async def hold_payment(shipment: Shipment) -> str:
    """Reserve the price on the customer's account and return the reference of the hold."""
    return _submit_request(f"hold/{shipment.id}")


@activity.defn
async def file_customs(shipment: Shipment) -> str:
    """Return the reference of the customs declaration."""
    return _submit_request(f"customs/{shipment.id}")


@activity.defn
async def book_carrier(shipment: Shipment, customs_reference: str) -> str:
    """Return the reference of the booking."""
    return _submit_request(f"booking/{customs_reference}")


@activity.defn
async def notify_customer(shipment: Shipment, event: TrackingEvent) -> None:
    """Tell the customer where the shipment is."""
    _submit_request(f"notice/{shipment.id}/{event.location}")


@activity.defn
async def capture_payment(shipment: Shipment, hold_reference: str) -> int:
    """Charge the held amount and return it, in cents."""
    _submit_request(f"capture/{hold_reference}")
    return shipment.price_cents


def _submit_request(idempotency_key: str) -> str:
    """Simulate the bank, customs or the carrier, and return the partner's reference."""
    print("request", idempotency_key, flush=True)
    return idempotency_key
