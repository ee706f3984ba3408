package main

import (
	"time"

	"go.temporal.io/sdk/workflow"
)

// Shipment is an order to move goods. Its ID is also the workflow ID.
type Shipment struct {
	ID          string `json:"id"`
	Origin      string `json:"origin"`
	Destination string `json:"destination"`
	PriceCents  int64  `json:"priceCents"`
}

// TrackingEvent is a carrier's report that a shipment has reached Location.
type TrackingEvent struct {
	Location  string `json:"location"`
	Delivered bool   `json:"delivered"`
}

// Receipt is the result of a delivered shipment. Route lists the reported locations.
type Receipt struct {
	CustomsReference string   `json:"customsReference"`
	BookingReference string   `json:"bookingReference"`
	ChargedCents     int64    `json:"chargedCents"`
	Route            []string `json:"route"`
}

// ShipmentWorkflow holds the payment, files with customs, books a carrier and tracks the goods to
// delivery. It is ordinary Temporal code, with nothing about sites or failover.
func ShipmentWorkflow(ctx workflow.Context, shipment Shipment) (*Receipt, error) {
	ctx = workflow.WithStartToCloseTimeout(ctx, 10*time.Second)
	receipt := &Receipt{Route: []string{}}
	getRoute := func() ([]string, error) { return receipt.Route, nil }
	if err := workflow.SetQueryHandler(ctx, "getRoute", getRoute); err != nil {
		return nil, err
	}

	var holdReference string
	hold := workflow.ExecuteActivity(ctx, HoldPayment, shipment)
	if err := hold.Get(ctx, &holdReference); err != nil {
		return nil, err
	}
	customs := workflow.ExecuteActivity(ctx, FileCustoms, shipment)
	if err := customs.Get(ctx, &receipt.CustomsReference); err != nil {
		return nil, err
	}
	booking := workflow.ExecuteActivity(ctx, BookCarrier, shipment, receipt.CustomsReference)
	if err := booking.Get(ctx, &receipt.BookingReference); err != nil {
		return nil, err
	}
	if err := trackUntilDelivered(ctx, shipment, receipt); err != nil {
		return nil, err
	}
	capture := workflow.ExecuteActivity(ctx, CapturePayment, shipment, holdReference)
	if err := capture.Get(ctx, &receipt.ChargedCents); err != nil {
		return nil, err
	}
	return receipt, nil
}

func trackUntilDelivered(ctx workflow.Context, shipment Shipment, receipt *Receipt) error {
	events := workflow.GetSignalChannel(ctx, "reportTracking")
	for delivered := false; !delivered || events.Len() > 0; {
		var event TrackingEvent
		events.Receive(ctx, &event)
		notice := workflow.ExecuteActivity(ctx, NotifyCustomer, shipment, event)
		if err := notice.Get(ctx, nil); err != nil {
			return err
		}
		receipt.Route = append(receipt.Route, event.Location)
		delivered = delivered || event.Delivered
	}
	return nil
}
