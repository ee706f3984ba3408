// Command bench runs the workload "warm" of anabranch bench on workers of the Go SDK, and prints
// one phase as JSON. It exits with code 1 at the first wrong result or failed call.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.temporal.io/sdk/client"
	"go.temporal.io/sdk/worker"
)

// The unit of the CPU times in /proc/PID/stat.
const clockTick = 10 * time.Millisecond

var (
	addresses     = flag.String("address", "127.0.0.1:7233", "comma-separated; each gets a worker")
	serverPids    = flag.String("server-pid", "", "comma-separated; their CPU time is reported")
	scalesPollers = flag.Bool("autoscaling", false, "enable poller autoscaling")
	maxStepCount  = flag.Uint64("size", 400, "the maximum steps per workflow")
	stepRate      = flag.Float64("rate", 0, "offered steps per second, or 0 for a closed loop")
	concurrency   = flag.Int("concurrency", 64, "concurrent workflows of the closed loop")
	warmUp        = flag.Duration("warm-up", 15*time.Second, "unmeasured load before the phase")
	phaseDuration = flag.Duration("duration", 15*time.Second, "the length of the phase")
)

type loadGenerator struct {
	clients       []client.Client
	taskQueue     string
	workflowCount atomic.Uint64
	goroutines    sync.WaitGroup
}

func main() {
	flag.Parse()
	if *maxStepCount == 0 || *stepRate < 0 {
		log.Fatalf("size is %d and rate is %g, expected at least 1 and 0", *maxStepCount, *stepRate)
	}
	ledger := &stepLedger{nextStepIndexes: map[uint64]uint64{}}
	generator := &loadGenerator{taskQueue: fmt.Sprintf("bench-go-%x", rand.Uint64())}
	for address := range strings.SplitSeq(*addresses, ",") {
		connection, err := client.Dial(client.Options{HostPort: address, Logger: slog.Default()})
		exitOnError(err)
		generator.clients = append(generator.clients, connection)
		startWorker(connection, generator.taskQueue, ledger)
	}

	ctx, stopLoad := context.WithCancel(context.Background())
	if *stepRate == 0 {
		generator.startClosedLoop(ctx)
	} else {
		generator.startOpenLoop(ctx)
	}
	time.Sleep(*warmUp)
	report := measurePhase(ledger)
	stopLoad()
	generator.goroutines.Wait()
	report["checkedWorkflowCount"] = float64(generator.workflowCount.Load())
	report["repeatedStepCount"] = float64(ledger.getRepeatedStepCount())
	exitOnError(json.NewEncoder(os.Stdout).Encode(report))
}

func startWorker(connection client.Client, taskQueue string, ledger *stepLedger) {
	var options worker.Options
	if *scalesPollers {
		pollers := worker.NewPollerBehaviorAutoscaling(worker.PollerBehaviorAutoscalingOptions{})
		options.WorkflowTaskPollerBehavior = pollers
		options.ActivityTaskPollerBehavior = pollers
	}
	stepWorker := worker.New(connection, taskQueue, options)
	stepWorker.RegisterWorkflow(runSteps)
	stepWorker.RegisterActivity(ledger)
	exitOnError(stepWorker.Start())
}

func getMinStepCount() uint64 {
	return max(1, *maxStepCount/8)
}

func (generator *loadGenerator) startClosedLoop(ctx context.Context) {
	for range *concurrency {
		generator.goroutines.Go(func() {
			for ctx.Err() == nil {
				exitOnError(generator.runWorkflow(time.Now()))
			}
		})
	}
}

func (generator *loadGenerator) startOpenLoop(ctx context.Context) {
	meanStepCount := float64(getMinStepCount()+*maxStepCount) / 2
	interval := time.Duration(float64(time.Second) * meanStepCount / *stepRate)
	generator.goroutines.Go(func() {
		for dueTime := time.Now(); ctx.Err() == nil; dueTime = dueTime.Add(interval) {
			time.Sleep(time.Until(dueTime))
			generator.goroutines.Go(func() { exitOnError(generator.runWorkflow(dueTime)) })
		}
	})
}

// runWorkflow starts a workflow, waits for its result and checks it.
func (generator *loadGenerator) runWorkflow(dueTime time.Time) error {
	index := generator.workflowCount.Add(1)
	stepCount := getMinStepCount() + rand.Uint64N(*maxStepCount-getMinStepCount()+1)
	options := client.StartWorkflowOptions{
		ID:        fmt.Sprintf("%s-%d", generator.taskQueue, index),
		TaskQueue: generator.taskQueue,
	}
	input := stepPayload{index, 0, uint64(dueTime.UnixMicro())}.encodeBytes()
	connection := generator.clients[index%uint64(len(generator.clients))]
	run, err := connection.ExecuteWorkflow(context.Background(), options, runSteps, input, stepCount)
	if err != nil {
		return err
	}
	var data []byte
	if err := run.Get(context.Background(), &data); err != nil {
		return err
	}
	result, err := decodePayload(data)
	if err == nil && (result.workflowIndex != index || result.stepIndex != stepCount) {
		return fmt.Errorf("workflow %d returned %+v, expected %d steps", index, result, stepCount)
	}
	return err
}

func measurePhase(ledger *stepLedger) map[string]float64 {
	ledger.takeLatencies()
	startTime, startCPUTime := time.Now(), readServerCPUTime()
	time.Sleep(*phaseDuration)
	latencies := ledger.takeLatencies()
	elapsed, cpuTime := time.Since(startTime), readServerCPUTime()-startCPUTime
	if len(latencies) == 0 {
		exitOnError(errors.New("no step ran during the phase"))
	}
	slices.Sort(latencies)
	getPercentileMillis := func(percentile int) float64 {
		return float64(latencies[(len(latencies)-1)*percentile/100].Microseconds()) / 1000
	}
	return map[string]float64{
		"stepsPerSecond":         float64(len(latencies)) / elapsed.Seconds(),
		"serverCpuMicrosPerStep": float64(cpuTime.Microseconds()) / float64(len(latencies)),
		"p50Millis":              getPercentileMillis(50),
		"p99Millis":              getPercentileMillis(99),
		"maxMillis":              getPercentileMillis(100),
	}
}

// readServerCPUTime returns the sum of the user and system times of serverPids. It needs Linux.
func readServerCPUTime() time.Duration {
	var total time.Duration
	for pid := range strings.FieldsSeq(strings.ReplaceAll(*serverPids, ",", " ")) {
		stat, err := os.ReadFile("/proc/" + pid + "/stat")
		exitOnError(err)
		// utime and stime are the 12th and 13th fields after the parenthesized process name.
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		for _, field := range fields[11:13] {
			tickCount, err := strconv.Atoi(field)
			exitOnError(err)
			total += time.Duration(tickCount) * clockTick
		}
	}
	return total
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
