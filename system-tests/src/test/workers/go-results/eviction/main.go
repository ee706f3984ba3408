// Command eviction is a worker whose cache holds fewer workflows than it serves.
// Usage: eviction ADDRESS TASK_QUEUE. It exits when its standard input closes.
package main

import (
	"errors"
	"io"
	"log"
	"os"

	"go.temporal.io/sdk/client"
	"go.temporal.io/sdk/worker"
	"go.temporal.io/sdk/workflow"
)

const cacheSize = 3

func main() {
	if err := runWorker(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func validateAmount(amount int) error {
	if amount < 0 {
		return errors.New("amount is negative")
	}
	return nil
}

func sumAmounts(ctx workflow.Context) error {
	total := 0
	addAmount := func(_ workflow.Context, amount int) (int, error) {
		total += amount
		return total, nil
	}
	options := workflow.UpdateHandlerOptions{Validator: validateAmount}
	if err := workflow.SetUpdateHandlerWithOptions(ctx, "addAmount", addAmount, options); err != nil {
		return err
	}
	return workflow.Await(ctx, func() bool { return false })
}

func runWorker(address string, taskQueue string) error {
	worker.SetStickyWorkflowCacheSize(cacheSize)
	connection, err := client.Dial(client.Options{HostPort: address})
	if err != nil {
		return err
	}
	defer connection.Close()

	sumWorker := worker.New(connection, taskQueue, worker.Options{})
	sumWorker.RegisterWorkflowWithOptions(sumAmounts, workflow.RegisterOptions{Name: "SumAmounts"})
	if err := sumWorker.Start(); err != nil {
		return err
	}
	defer sumWorker.Stop()
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}
