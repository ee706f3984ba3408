// Command heartbeat runs a local activity that outlasts its workflow task, on a worker without a
// workflow cache. It prints the number of executions.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"

	"go.temporal.io/sdk/client"
	"go.temporal.io/sdk/worker"
	"go.temporal.io/sdk/workflow"
)

const (
	taskQueue   = "heartbeat"
	taskTimeout = 10 * time.Second
)

var executionCount atomic.Int32

func main() {
	if err := runWorkflow(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("executions: %d\n", executionCount.Load())
}

func outlastTask() error {
	executionCount.Add(1)
	time.Sleep(taskTimeout)
	return nil
}

func runLocalActivity(ctx workflow.Context) error {
	ctx = workflow.WithLocalActivityOptions(ctx, workflow.LocalActivityOptions{StartToCloseTimeout: time.Minute})
	return workflow.ExecuteLocalActivity(ctx, outlastTask).Get(ctx, nil)
}

func runWorkflow(ctx context.Context, address string) error {
	worker.SetStickyWorkflowCacheSize(0)
	connection, err := client.Dial(client.Options{HostPort: address})
	if err != nil {
		return err
	}
	defer connection.Close()

	heartbeatWorker := worker.New(connection, taskQueue, worker.Options{})
	heartbeatWorker.RegisterWorkflow(runLocalActivity)
	if err := heartbeatWorker.Start(); err != nil {
		return err
	}
	defer heartbeatWorker.Stop()

	options := client.StartWorkflowOptions{
		TaskQueue:                taskQueue,
		WorkflowTaskTimeout:      taskTimeout,
		WorkflowExecutionTimeout: time.Minute,
	}
	run, err := connection.ExecuteWorkflow(ctx, options, runLocalActivity)
	if err != nil {
		return err
	}
	return run.Get(ctx, nil)
}
