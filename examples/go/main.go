// Command shipment runs the shipment workflow on Temporal's Go SDK.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"

	"go.temporal.io/sdk/client"
	"go.temporal.io/sdk/contrib/envconfig"
	"go.temporal.io/sdk/worker"
)

const taskQueue = "shipments-go"

var errUsage = errors.New("usage: shipment worker | start ID | track ID LOCATION | deliver ID LOCATION")

func main() {
	if err := runCommand(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	temporal, err := client.Dial(envconfig.MustLoadDefaultClientOptions())
	if err != nil {
		return err
	}
	defer temporal.Close()

	switch {
	case len(arguments) == 1 && arguments[0] == "worker":
		return runWorker(temporal)
	case len(arguments) == 2 && arguments[0] == "start":
		shipment := Shipment{ID: arguments[1], Origin: "Busan", Destination: "Leeds", PriceCents: 184_000}
		options := client.StartWorkflowOptions{ID: shipment.ID, TaskQueue: taskQueue}
		_, err := temporal.ExecuteWorkflow(ctx, options, ShipmentWorkflow, shipment)
		return err
	case len(arguments) == 3 && arguments[0] == "track":
		event := TrackingEvent{Location: arguments[2]}
		return temporal.SignalWorkflow(ctx, arguments[1], "", "reportTracking", event)
	case len(arguments) == 3 && arguments[0] == "deliver":
		return deliverShipment(ctx, temporal, arguments[1], arguments[2])
	default:
		return errUsage
	}
}

func runWorker(temporal client.Client) error {
	shipments := worker.New(temporal, taskQueue, worker.Options{})
	shipments.RegisterWorkflow(ShipmentWorkflow)
	for _, activity := range []any{HoldPayment, FileCustoms, BookCarrier, NotifyCustomer, CapturePayment} {
		shipments.RegisterActivity(activity)
	}
	return shipments.Run(worker.InterruptCh())
}

// deliverShipment reports the delivery, waits for the receipt and prints it.
func deliverShipment(ctx context.Context, temporal client.Client, id, location string) error {
	event := TrackingEvent{Location: location, Delivered: true}
	if err := temporal.SignalWorkflow(ctx, id, "", "reportTracking", event); err != nil {
		return err
	}
	var receipt Receipt
	if err := temporal.GetWorkflow(ctx, id, "").Get(ctx, &receipt); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(receipt)
}
