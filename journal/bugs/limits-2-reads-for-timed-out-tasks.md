# History reads queued for tasks that had timed out

**Found by** a tester, which was a model, on three sites of ten machines above saturation, after a failover.

**How it showed.** 46,361 history reads waited on one node, steps waited 161 s, and the node needed 80 s without load to recover. No metric showed the queue.
Four attempts on one machine had not reproduced it, because its reads came from the page cache. The simulator does, now that its disks have a read latency.

**Cause.** A workflow task started first, and then queued its read without a bound or a deadline. Polls did not bound the starts, because a claim frees its poll after 250 ms. Three loops then added reads:

1. The task timed out, started again, and queued another read.
2. The start's call timed out after 3 s. The poll's node searched for the task every 3 s, and each search queued a read.
3. A late task found its poll gone. The node asked the leader whether the task still ran, which read the history again, and was late again.

**Fix.** `TaskHistoryReads` takes a permit before the start, so the wait is in the backlog. A search shares the read in progress, and the check of a held task reads nothing.
A held task gets an idle poll before any hint does; it used to wait for a new poll, and failed after a second. Signals and updates that would add a read are refused once tasks have waited 2 s. Three gauges show the queues.
Every history read fails with `UNAVAILABLE` once it has waited 4 s, before its caller gives up. 5,000 history calls used to keep the slow disk busy long after their deadline.

A review of the first version found that the tasks of a vanished worker each held a permit for 500 ms in turn, which delayed other queues on an idle disk. One unused permit now ends the wait of all tasks of its queue.

| 800 tasks on a disk that reads 25 histories per second, which takes 32 s | Polls | Time, s | Store reads |
| --- | --- | --- | --- |
| Before | 16; 400 | 78; 46 | 4,088; 2,468 |
| After | 16; 400 | 34; 35 | 1,725; 1,719 |

| Option | Why not |
| --- | --- |
| Only drop obsolete reads | Every read at the head of the queue is then about to expire, and tasks still time out |
| Reserve the read's memory before the start | 48 reservations that last through a commit of 100 ms allow 480 tasks per second |
| Let the start's call wait for the permit | It holds a poll, and a task that gives up loses its position for up to 8 s |
| Withdraw the task from the backlog while it waits | The window refills, so the whole backlog would be loaded twice |

**Test.** `SlowHistoryReadTest`. The simulator's random slow disks now also read slowly. It and `check` had missed the bug because no read took time.

**Cost.** A task that finds no permit needs the backlog's extra commit. `FindTaskRequest` has a new field, which an older leader ignores: it reads the history as before.

**Limit.** The permits are a count, not a time. Below about 13 histories per second and node, 128 reads outlast a task timeout of 10 s. The queue stays bounded then, but tasks time out.
