# A leader ran calls that had expired in its loop's queue

**Found by** a developer, which was a model, while it searched the other queues for the feedback of [the history reads](limits-2-reads-for-timed-out-tasks.md).

**Cause.** The checks of a call's timeout started their clocks when the loop ran the call. A call that had waited there beyond its timeout was loaded and decided, and so was the retry that its timeout had caused.

**Fix.** `WorkflowEndpoint` drops such a call first. A task's result still runs, because it ends work.

**Test.** `ExpiredCallTest`. Simulated tasks take no time, so no random run has a long loop queue.

**Cost.** None.

## The other queues

| Queue | Bound | Obsolete work |
| --- | --- | --- |
| Loads for calls and task starts | 65,536; writes are refused after 500 ms | Dropped at the call's timeout, or after 2 s for a start |
| History reads, also those of queries and updates | Now 4 s | Dropped |
| Searches and releases of tasks | 16 repeated calls per partition stop further claims | Not dropped. A repeated call shares the load of its workflow |
| Calls that wait for a leader | 20,000 per partition | Dropped at their timeout |
| Resets, and reads of large earlier runs | 4 s, [since a collapse was shown](large-reads-queue-without-a-deadline.md) | Dropped |

## 8,192 concurrent starts

[where-the-time-goes.md](../where-the-time-goes.md) ends with starts that were refused for minutes. One run tried that on the build before these changes, with three nodes and the generator on three cores. One node was evicted, and one ran a quarter of the time.
It did not collapse. About 5,000 starts were admitted within 8 s, before the first tasks could show a delay. Only the guaranteed 5 per second followed, until that backlog had drained 40 s later at about 150 steps/s. Then the next 5,000 were admitted.
No step was repeated, and 684 of 388,000 attempts got `UNAVAILABLE`. That explains long runs of refusals, but not the idle nodes of the large run. Admission reacts to finished waits, so it does not bound such a burst.
