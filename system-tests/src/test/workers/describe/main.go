// Command describe starts a workflow without search attributes and prints its description.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"go.temporal.io/sdk/client"
)

func main() {
	if err := describeWorkflow(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func describeWorkflow(ctx context.Context, address string) error {
	temporal, err := client.Dial(client.Options{HostPort: address})
	if err != nil {
		return err
	}
	defer temporal.Close()

	run, err := temporal.ExecuteWorkflow(ctx, client.StartWorkflowOptions{TaskQueue: "unpolled"}, "Idle")
	if err != nil {
		return err
	}
	description, err := temporal.DescribeWorkflow(ctx, run.GetID(), run.GetRunID())
	if err != nil {
		return err
	}
	fmt.Println(description.Status, "with", description.TypedSearchAttributes.Size(), "search attributes")
	return nil
}
