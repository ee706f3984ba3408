# A query under lag changed what a replay computes

- **Found by:** an independent tester (a model), clients
- **Symptom:** A Python workflow answered "on time", and completed with "late" after a replay.
- **Cause:** The speculative task that carried the query was stored if a signal arrived meanwhile, or if it failed or timed out. SDKs replay
  the resulting Completed and Scheduled events as a heartbeat.
- **Fix:** The task is discarded in all of these cases, and the buffered events follow the earlier task. A task that only rejects updates is
  also discarded before buffered events.
- **Test:** `QueryOnlyTaskTest`, and `WorkerReplayIT` with Python and TypeScript workers.
- **Cost:** Under lag, a query whose task keeps failing times out instead of naming the failed task.
