# Queue limits in the random simulation

## Problem

The random seeds had overlapping activities, fairness keys and slow workers, but no limit, no paused activity and no absence of all workers. Permits and rates met faults only in scripts.
Nothing bounded a task's wait below the 3 minutes in which every workflow must close.

## Options

| Option | Verdict |
| --- | --- |
| Bound each task's wait in every seed | A fault can delay a task for as long as it lasts, and a recovery has no observable end. The bound would be minutes |
| Check a poll that ends empty | It lasts a minute, which is longer than most seeds' workloads |
| Limits in seeds with faults, and a bound of 2 s in seeds without | Chosen |

`TaskQueueLoad` runs in 5 seeds of 13. If a seed ends with a concurrency limit, its workflows must finish under one, so that a leaked permit stops them.
`IdlePollerInvariant` samples the winning states every 100 ms. It does not cover sticky tasks, or a wait that only a fault causes.

## Results

The first 500 seeds with faults found no bug in matching. One failed for [another cause](bugs/update-refused-after-its-run-is-deleted.md). Of 900 further seeds, one failed and is not diagnosed: in seed 7200557, the read of an expired run gets `DATA_LOSS` because a batch of the archive was truncated.
The manual describes such a failure for a run that a rollback can have closed again, so the check can be too strict.

Two of 120 seeds without faults found [a bug in the rate per key](bugs/key-rate-spent-on-ended-tasks.md).

The invariant does not replace `BacklogInvariant`. With the row of a first activity deleted on purpose, as in [clients-2](bugs/second-activity-deletes-backlog-row.md), ten seeds without faults passed.
The probable reason is that the task's offer outlives its row for longer than these backlogs last. [A longer backlog](checks-on-release-0.4.0.md#the-idle-poller) now makes it fail on 0.4.0.
