package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"go.temporal.io/sdk/workflow"
)

const (
	payloadBytes = 256
	headerBytes  = 24
	stepTimeout  = time.Minute
)

// stepPayload is the input or the result of a step.
type stepPayload struct {
	workflowIndex uint64
	stepIndex     uint64
	// The time at which the previous step returned, or at which the workflow was due to start.
	triggerMicros uint64
}

// encodeBytes appends incompressible bytes that depend on the header.
func (payload stepPayload) encodeBytes() []byte {
	data := make([]byte, payloadBytes)
	binary.BigEndian.PutUint64(data, payload.workflowIndex)
	binary.BigEndian.PutUint64(data[8:], payload.stepIndex)
	binary.BigEndian.PutUint64(data[16:], payload.triggerMicros)
	generator := rand.NewPCG(payload.workflowIndex<<32|payload.stepIndex, payload.triggerMicros)
	for offset := headerBytes; offset < payloadBytes; offset += 8 {
		binary.BigEndian.PutUint64(data[offset:], generator.Uint64())
	}
	return data
}

func decodePayload(data []byte) (stepPayload, error) {
	if len(data) != payloadBytes {
		return stepPayload{}, fmt.Errorf("a payload has %d bytes, expected %d", len(data), payloadBytes)
	}
	payload := stepPayload{
		workflowIndex: binary.BigEndian.Uint64(data),
		stepIndex:     binary.BigEndian.Uint64(data[8:]),
		triggerMicros: binary.BigEndian.Uint64(data[16:]),
	}
	if !bytes.Equal(data, payload.encodeBytes()) {
		return stepPayload{}, fmt.Errorf("the payload %+v is corrupt", payload)
	}
	return payload, nil
}

// runSteps executes stepCount steps in sequence. Each result is the input of the next step.
func runSteps(ctx workflow.Context, data []byte, stepCount uint64) ([]byte, error) {
	ctx = workflow.WithStartToCloseTimeout(ctx, stepTimeout)
	for range stepCount {
		if err := workflow.ExecuteActivity(ctx, "ExecuteStep", data).Get(ctx, &data); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// stepLedger executes steps for all workers and records their latencies.
type stepLedger struct {
	mutex             sync.Mutex
	nextStepIndexes   map[uint64]uint64
	latencies         []time.Duration
	repeatedStepCount int
}

// ExecuteStep is the activity.
func (ledger *stepLedger) ExecuteStep(_ context.Context, input []byte) ([]byte, error) {
	step, err := decodePayload(input)
	exitOnError(err)
	now := time.Now()
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	switch expected := ledger.nextStepIndexes[step.workflowIndex]; {
	case step.stepIndex > expected:
		exitOnError(fmt.Errorf("received %+v, expected step index %d", step, expected))
	case step.stepIndex < expected:
		ledger.repeatedStepCount++
	default:
		ledger.nextStepIndexes[step.workflowIndex]++
		latency := now.Sub(time.UnixMicro(int64(step.triggerMicros)))
		ledger.latencies = append(ledger.latencies, latency)
	}
	result := stepPayload{step.workflowIndex, step.stepIndex + 1, uint64(now.UnixMicro())}
	return result.encodeBytes(), nil
}

// takeLatencies returns the latency of each step since the previous call.
func (ledger *stepLedger) takeLatencies() []time.Duration {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	latencies := ledger.latencies
	ledger.latencies = nil
	return latencies
}

func (ledger *stepLedger) getRepeatedStepCount() int {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	return ledger.repeatedStepCount
}
