package main

import "fmt"

// A step can run again if its worker crashes before reporting the result, or if a site fails before
// replicating it. Each step therefore passes an idempotency key to the other system. Derive that
// key from business data, because activity IDs differ between branches of a history.

// HoldPayment reserves the price on the customer's account and returns the reference of the hold.
func HoldPayment(shipment Shipment) (string, error) {
	return submitRequest("hold/" + shipment.ID), nil
}

// FileCustoms returns the reference of the customs declaration.
func FileCustoms(shipment Shipment) (string, error) {
	return submitRequest("customs/" + shipment.ID), nil
}

// BookCarrier returns the reference of the booking.
func BookCarrier(_ Shipment, customsReference string) (string, error) {
	return submitRequest("booking/" + customsReference), nil
}

// NotifyCustomer tells the customer where the shipment is.
func NotifyCustomer(shipment Shipment, event TrackingEvent) error {
	submitRequest("notice/" + shipment.ID + "/" + event.Location)
	return nil
}

// CapturePayment charges the held amount and returns it, in cents.
func CapturePayment(shipment Shipment, holdReference string) (int64, error) {
	submitRequest("capture/" + holdReference)
	return shipment.PriceCents, nil
}

// submitRequest simulates the bank, customs or the carrier, and returns the partner's reference.
func submitRequest(idempotencyKey string) string {
	fmt.Println("request", idempotencyKey)
	return idempotencyKey
}
