# An activity that reached no worker used up an attempt

- **Symptom.** Under CPU starvation, activities first reached a worker as a second attempt. With `MaximumAttempts=1` they would fail without running.
- **Causes,** found in the code.
  1. A workflow task's completion timed out at its node, and committed. Nothing recovered its eager activities, and the SDK's retry had another call ID.
  2. A search or a release gave up after 20 attempts, and did not follow a failover.
  3. The activity's timeout passed before its release arrived.
  4. A search could overtake a start that waited for its workflow's load, and find nothing.
  5. The client cancelled the call while the response waited for its socket loop or for flow control.
- **Fix.** `EagerTasks` releases by claim ID after an unknown outcome. Searches and releases continue until the active site answers; while 16 wait for one partition, requests to it carry no claims.
  `ClaimSettlement` starts nothing under a claim that was searched for or released. Before a timeout it revokes the claim in its node's `OpenClaims`, where only the first of revocation and delivery succeeds.
  A cancellation before the trailers have reached the socket releases the response's tasks.
- **Tests.** `UndeliveredAttemptTest` and `DiscardedResponseTest`. Cause 4 and a release across a failover have no test.

## Measured

Three nodes and `cold` at 400 steps/s on three cores of a shared machine, with 100 busy loops for 100 s. The count is of activities that first arrived as attempt 2.

| Build | Count |
| --- | --- |
| 0.3.0 | 86 |
| The draft e8694851, before its last changes | 11 |
| This fix | 0 |
| This fix, with 130 busy loops | 0 |

The run with 11 kept no logs, so their cause is not established. The guess was a response written after the client's deadline. In the first run of the fix,
two attempts reached their 30 s timeout. Both were eager activities whose completion had timed out at its node, and whose release was still being repeated (cause 3). Both were revoked.

## Options

| Option | Verdict |
| --- | --- |
| The timer service waits for the revocation, for up to 30 s (e8694851) | It delayed the workflow's timers as long, and 64 such workflows held all of a partition's timer visits. Now the deadlines fire in a decision of their own, and only the attempt's timeout waits for an answer |
| Each delivery is acknowledged to the leader | A message per task |
| A timeout is postponed while its claim is open | One leaked claim would hang a workflow |
| A repeated completion releases the eager activities of the first | An abandoned attempt can arrive after the retry that delivered them. An activity with one attempt would then run twice |

## What no server can know

Take two executions. In one, the worker reads the task, runs it and dies before it reports. In the other, the connection breaks with the task in a buffer.
The server sends and receives the same bytes in both. A release would run the first a second time, against `MaximumAttempts`, so both time out.
The same holds for a node that fails just before or just after its write. Only an acknowledgement before the worker starts could tell them apart, and the SDK protocol has none.
`attemptWhoseResponseIsLostOnItsConnectionReachesAnotherWorker` and `PausedNodeDispatchTest` show the two cases, and the guarantees state the limit.
