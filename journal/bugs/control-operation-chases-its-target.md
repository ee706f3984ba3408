# A control operation never succeeds while runs or chains follow each other quickly

- **Found by:** testers (models), as programs-1, programs-4 and control-15.
- **Showed as:** a child that continued as new every 20 ms ran on for 45 s after its parent had closed. `TERMINATE_EXISTING` and update-with-start timed out while signals restarted their workflow ID.
- **Cause:** an operation waits until the start of its target is confirmed. A message then checked the current run again, and a client's request the current chain. Each had changed within the round trip, and the wait began again.
- **Fix:** the wait happens once. Its purpose is that no later site refuses a retry for lack of the chain, so what follows depends on the request:

  | After the wait | Outcome |
  | --- | --- |
  | The chain has another run | It is applied |
  | Another chain has begun, and the request can start a run, is a reset, or is a stop by workflow ID | It is applied. No site refuses its retry for lack of that chain |
  | Another chain has begun after a close, and any other request would change it | `NOT_FOUND`, as if it had been decided between the two chains |
  | A reset, a replacing start or a stranded tail has begun the other chain | It waits again. Each of these takes a round trip or a failover itself |

- **Options:** holding new starts during the wait is uniform, but lets replication lag stop the intake. Applying every request to the new chain is wrong with `--unknown-workflow-timeout`:
  a later site then refuses the retry of an update, and the stranded attempt wins.
- **Test:** `MovingTargetTest` sends 17 kinds of request to workflows that step, continue as new or restart within a round trip. Each ends within three round trips.
  A reset of a workflow that continues as new takes four, because its first read is outdated and it takes one further attempt.
- **Cost:** none. Those requests had got `UNAVAILABLE`.
- **Why the simulator missed it:** it bounds no request's duration, and its runs last longer than a round trip.
