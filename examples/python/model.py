"""The data of a shipment."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Shipment:
    """An order to move goods. Its id is also the workflow ID."""

    id: str
    origin: str
    destination: str
    price_cents: int


@dataclass(frozen=True)
class TrackingEvent:
    """A carrier's report that a shipment has reached a location."""

    location: str
    delivered: bool


@dataclass(frozen=True)
class Receipt:
    """The result of a delivered shipment. The route lists the reported locations."""

    customs_reference: str
    booking_reference: str
    charged_cents: int
    route: list[str]
