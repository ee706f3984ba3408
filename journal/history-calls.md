# A worker's history call

## Problem

At [full size](where-the-time-goes.md), a fifth of the steps had a history call of 15 ms, with 7.2 ms in its phase "history read". The read for a task took 0.11 ms.

## Why the read is slow

It is no read. That phase spans all that the call does at the leader, and a call that writes nothing confirms the leadership with a round of heartbeats, so that a deposed leader cannot
show a shorter history than a client has seen. Its median was 5.4 ms, and that of any quorum 5.5. The read for a task follows a commit, which is that confirmation. This is from the code and
those two figures; the phases were not timed separately.

| Option | Outcome |
| --- | --- |
| Skip the round for workers | Rejected: a worker's first page is the same request as a client's |
| A leader's lease in time | Rejected: each election and transfer would have to wait for it, and a paused process could give a wrong answer |
| Skip the round for later pages, whose token could name the tip of the first | Not built. It would save a round trip for each 1,024 events, and nothing at 150 |
| **Make the call rare** | Chosen |

## Why a fifth of the steps made the call

The leader sends the whole history to any worker when it predicts that the sticky one has evicted the run. In that run nearly every first task of a step missed, so only the probes, 3%, should have made the call.
But each partition learned each queue and each power of two of the idle time separately, from 13 consecutive misses. With 512 partitions, eight queues and 14 ranges that takes 745,000 steps, and the measurement had three million.
Each change of leader starts again.

A model of one partition and queue, with 730 tasks, gives 27% where 20% were measured. `StickyMissPredictorTest` has its cases.

| Tasks that miss | History calls in the first 730 tasks, old; new | Needless replays in them | Needless replays in 10,000 tasks |
| --- | --- | --- | --- |
| All | 27%; 5.8% | 0 | 0 |
| 95% | 28%; 6.5% | 3.4%; 4.6% | 4.7%; 4.8% |
| All above 33 s of idle time | 7.6%; 2.2% | 0 | 0 |
| 50%, at random | 49%; 40% | 1.5%; 9.8% | 9.0%; 9.7% |
| 30%, at random | 30%; 30% | 0; 1.0% | 0.1%; 0.2% |

An estimate is now the plain mean of its first samples and counts from four, and a range without samples uses that of a shorter idle time. Three samples gave 4.4% calls, but 17% needless replays at random misses.
Sharing the estimates of a node's partitions
would divide the samples by 17 more, but needs a lock between loops. The cost is needless replays while a new leader learns a queue whose misses are random.

A history above 1,024 events is no longer predicted. Its task cannot carry it whole, and a wrong prediction makes a worker replay up to 51,200 events that another has cached.
