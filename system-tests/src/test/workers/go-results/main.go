// Command results runs one worker whose activities all return large results at the same time.
// It fails unless every result is saved without a refusal.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"path"
	"sync"
	"time"

	"go.temporal.io/sdk/activity"
	"go.temporal.io/sdk/client"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/worker"
	"go.temporal.io/sdk/workflow"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const activityName = "createResult"

var (
	address     = flag.String("address", "", "the server's HOST:PORT")
	resultCount = flag.Int("count", 1, "the number of activities")
	resultBytes = flag.Int("bytes", 1, "the size of each result")
	isRandom    = flag.Bool("random", true, "whether the results are incompressible")
)

func main() {
	flag.Parse()
	if *address == "" {
		log.Fatal("-address is required")
	}
	if err := runWorkflows(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measureResult(ctx workflow.Context) (int, error) {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{
		StartToCloseTimeout: 90 * time.Second,
		RetryPolicy:         &temporal.RetryPolicy{MaximumAttempts: 1},
	})
	var result []byte
	err := workflow.ExecuteActivity(ctx, activityName).Get(ctx, &result)
	return len(result), err
}

// createActivity returns an activity that blocks until resultCount of them are running.
func createActivity() func() ([]byte, error) {
	result := make([]byte, *resultBytes)
	if *isRandom {
		rand.Read(result)
	}
	var barrier sync.WaitGroup
	barrier.Add(*resultCount)
	return func() ([]byte, error) {
		barrier.Done()
		barrier.Wait()
		return result, nil
	}
}

// exitOnRefusedResult sees each attempt of a call, including those that the SDK retries.
func exitOnRefusedResult(
	ctx context.Context,
	method string,
	request, response any,
	connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker,
	options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	if path.Base(method) == "RespondActivityTaskCompleted" && status.Code(err) == codes.ResourceExhausted {
		log.Fatalf("a result was refused: %v", err)
	}
	return err
}

func runWorkflows(ctx context.Context) error {
	options := client.Options{HostPort: *address}
	options.ConnectionOptions.DialOptions = []grpc.DialOption{grpc.WithChainUnaryInterceptor(exitOnRefusedResult)}
	connection, err := client.Dial(options)
	if err != nil {
		return err
	}
	defer connection.Close()

	taskQueue := rand.Text()
	resultWorker := worker.New(connection, taskQueue, worker.Options{})
	resultWorker.RegisterWorkflow(measureResult)
	resultWorker.RegisterActivityWithOptions(createActivity(), activity.RegisterOptions{Name: activityName})
	if err := resultWorker.Start(); err != nil {
		return err
	}
	defer resultWorker.Stop()

	runs := make([]client.WorkflowRun, *resultCount)
	for index := range runs {
		runs[index], err = connection.ExecuteWorkflow(ctx, client.StartWorkflowOptions{TaskQueue: taskQueue}, measureResult)
		if err != nil {
			return err
		}
	}
	for _, run := range runs {
		var savedBytes int
		if err := run.Get(ctx, &savedBytes); err != nil {
			return err
		}
		if savedBytes != *resultBytes {
			return fmt.Errorf("workflow %s got %d bytes, expected %d", run.GetID(), savedBytes, *resultBytes)
		}
	}
	fmt.Printf("saved %d results\n", len(runs))
	return nil
}
