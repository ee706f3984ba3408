# Updates get no answer after failovers on a busy machine

- **Found by** `check --scenario failover --outage 30s`, with seed 1, and with seed 2 and `--retire`.

| Cores for nine nodes and the checker, at 9d3db4b1 | Failed runs | Unanswered requests | Longest gap of a graceful failover |
| --- | --- | --- | --- |
| Five, shared by two runs | 0 of 4 | 0 | 21 to 44 s |
| Two | 2 of 2 | 341 and 469 | 57 and 111 s |

- **Cause.** The workflow tasks of the control sessions waited up to 208 s in their queue. Its worker has four pollers, and a poll is occupied for a commit, which took up to a second.
  Sessions start at 2.5 per second whatever the delay. Each one that waits for an update keeps its workflow open, which adds a step every 2 s.
  Admission never stops this, because a node admits 5 starts per second at any delay.
- **Only updates waited.** The other unanswered requests were never sent: their sessions reached them after the checker's last deadline. No other promise was broken.
- **Graceful failovers.** The one whose log was read took 1.8 s, for a reported gap of 21 s. The probe's calls have a deadline of 500 ms, and commits at the new site took 1 to 2 s.
  By the code, expired calls and their retries still run, which prolongs that state.
- **Wrong guess.** The congestion window of 236dfc9c. Cancellations and terminations need replication too, and were answered.
- **Not reproduced.** An earlier run in which 14 of 479 updates took 12 s during the outage. Both failures above ended before the outage.

## The fix

`AwaitedTasks` offers a workflow's tasks a second time, one priority higher, while a call waits for one of its updates and the queue is overdue. No row changes, so no data format does.

| Seed 2 with `--retire` on two cores, one run each | Unanswered requests | Other violations | Longest gap of the graceful failover |
| --- | --- | --- | --- |
| 817addf4 | 241 | 0 | 103 s |
| 6f617f69: awaited tasks, and [no work for expired calls](../overload.md#starved-nodes-and-unrelated-queues) | 0 | 2 updates refused with "Workflow Task in failed state" | 70 s |
| 5029ac84: also a first attempt after a failover | 0 | 0, also in the round with the outage | 67 s |

The machine's other load differed between the runs. Seed 1 passed on four cores.

- **The two refusals** are Temporal's rule from a task's third attempt on. Both runs had used attempts on starts that a failover interrupted. Such a task now restarts at attempt 1 (efde3fd1).
  Two timeouts without a failover still cause the refusal.
- **Rejected on paper: a minimum rate of starts that falls with the backlog's age.** It adds no capacity, and a session that waits for its start is as unanswered as one that waits for an update.
  Half of the sessions also need a signal-with-start or a replacement before they can end their workflow. Refusing those keeps the workflows open, whose steps keep the backlog old.
- **Rejected on paper: the priority in the backlog row.** Rows derive from the state, so every stored row of a run with an update would have needed a second deletion.
- **Cost.** A waiting update reads its workflow once more. Enough updates can starve a queue's other tasks, as any higher priority can.
- **Tests.** `AwaitedUpdateTest`, `AttemptsAcrossFailoversTest`.
