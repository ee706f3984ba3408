# A local activity ran again at each heartbeat of its workflow task

- **Found by:** the Go SDK's integration tests, run by a model
- **Symptom:** A Go worker without a workflow cache ran one long local activity three times.
- **Cause:** Without a sticky queue, the task that answers a heartbeat had the full history, so the worker replayed the run.
- **Fix:** That task, and its repetition after a lost reply, has only the new events, as in Temporal.
- **Test:** `QueryTaskTest.heartbeatOfAWorkerWithoutAStickyQueueIsAnsweredWithOnlyTheNewEvents`, and `WorkerReplayIT` with a Go worker.
- **Cost:** None.
