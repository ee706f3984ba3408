# Live steps in a rollback

## Problem

A stranded tail arrives in log order, paced, over a minute. A signal precedes the result of its step, so the activity that a re-injected signal causes must wait, or it runs twice.
The active site could not tell which activities have a result on the way, and postponed all activities of such a run until the partition's tail had ended.
On 3 x 10 machines, live steps then had a p99 of 31 and 53 s.

## Options

| Option | Verdict |
| --- | --- |
| Do not wait | Repeats saved steps. |
| Send where each workflow's tail ends | Not enough. The tail of a busy workflow ends where the partition's does, and busy workflows get the live signals. |
| Exempt the log from pacing up to the awaited entry | One entry near the end unpaces the whole partition. |
| Fetch the tail of every workflow that would wait | A round trip and a postponement for nearly every fork. A busy workflow gets all its signals at once, ahead of its live ones. |
| An index of the tail's outcomes, by step key and input key | Chosen. Salvage needs an equal key, so any other activity has nothing to wait for. |
| For an activity in the index: store its workflow's tail in the tree, ahead of the log | Rejected. The site could then accept a child of a transition that it cannot ship (R5), and block a third site if the source dies. |
| For an activity in the index: fetch only its workflow's inputs and outcomes | Chosen. They go into the rows that the log writes again later. A standby already handles that order, since it can get a re-injected copy before the original. |

The index is exact except for hash collisions, which cause a fetch. If it takes over 2 s, the tail is trimmed, or a partition has over 262,144 hashes, every waiting workflow is fetched.
Both are only in the leader's memory, and a new leader asks again.

Two details were found by reading, not by a test. A load skipped the salvageable steps of a tree without a losing branch, but a fetched tail can precede that branch.
And a lost failure is compared with the branch that saved it, for which its last stored ancestor now stands.

Steps of formats 1 and 2 get their keys from a scan of the tree, so such a deployment waits as before. A tail of format 2 that is still arriving when the deployment is raised to 3 can repeat a step on another task queue.

Messages [wait only for the tails of their own workflows](bugs/message-waits-for-the-partitions-tail.md), and so do [the tasks and deadlines of a winning tail](bugs/arriving-tail-repeats-saved-steps.md).

## Measurements

`stranded-storm` now sends 200 signal-with-starts per second to the forked workflows, each with one activity. Admission treats them as starts, which it refuses from a wait of 100 ms.
Both sides have this generator. The new side also has the other changes of those hours. Refusals count attempts, which are repeated every 100 ms. Every run that reached its verdict kept all promises.

**Full size**, `--nodes 1 --scale 1 --load 5`: 1.34 million stranded events, on an otherwise idle 32-vCPU AMD EPYC guest. One run each.

| | cc9596ce, before | f8211819 |
| --- | --- | --- |
| Forked workflows: p99, steady and during | 9 ms; 57 s | 10 ms; 1.1 s |
| Their longest step | 72 s | 1.7 s |
| Their steps over 5 s | 5,452 of 13,998 | 0 of 17,704 |
| Their refused attempts | 0 | **4,850** |
| Repeated steps, of 20,300 stranded ones | 0 | 0 |
| Other namespaces at the old and the new site: p99 as a multiple of its steady value | 4.4; 3.1 | 3.7; 2.6 |
| Reconciliation | 70 s | **89 s** |
| The virtual cores waited for the host | 98 s | 33 s |

**The code of that change was not run at that size.** It adds the pacing by task waits below. With `--scale 0.15 --load 1`, and all three sites and the checker on five cores of a busy machine:

| Run, in order | Forked workflows: p99; longest | Over 5 s | Refused attempts | Repeated | Reconciliation, s |
| --- | --- | --- | --- | --- | --- |
| Before | 58 s; 76 s | 4,664 | 523 | 0 | 76 |
| The index, and a fixed decrease of the rate with a slow return | 250 ms; 1.5 s | 0 | 70 | 0 | 118 |
| The same, on a later commit, with a profiler | 667 ms; 1.7 s | 0 | 197 | 0 | 69 |
| Final, e92349c4 | 468 ms; 0.9 s | 0 | 607 | 0 | 80 |
| Before | 48 s; 77 s | 4,293 | 545 | 0 | 68 |
| Final | 263 ms; 0.8 s | 0 | 68 | 0 | 99 |

## Pacing by task waits

The refusals at full size suggested a queue for workers, which the pacer cannot see in commit latency. Admission counts a task's wait only on a node that is 70% busy, so it reported that queue late, when it already refused.
That cause is inferred: the run kept no logs. Workers that take 80 ms per workflow task gave the same picture on five cores, with `--scale 0.04`. One run each:

| The rate follows | Refused attempts: first 20 s; later | Forked workflows' p99 | Reconciliation, s |
| --- | --- | --- | --- |
| Admission's delay only | 1,471; 14,109 | 1.9 s | 88 |
| Also the wait of the workflow tasks of runs with a re-injection. Chosen, and removed in 42212338 | 4,035; 1,438 | 1.1 s | 83 |
| Also a slow increase after each delay: 411ed014, removed in e92349c4 | 8,608; 1,459 | 1.6 s | 88 |

A wrong guess: that the later refusals come from the rate's overshoot. The slow increase removed none.

## A bound in place of the rate

At full size, metrics confirmed the queue: up to 655 tasks waited, for a mean of 30 to 180 ms, and the rate swung between 1,000 and 55,000. A rate finds the workers' capacity only by exceeding it.

| Option | Verdict |
| --- | --- |
| A lower priority for re-injected tasks | Not built. It would let reconciliation ignore the workers, but needs a stored flag, a promotion when a live signal arrives, and a guard against starvation. |
| A bound on the re-injected tasks that have not started | Chosen: `ReinjectionWindow`. A task queue has 48 slots, divided among the partitions, and at least one in each. |

A bound alone would never end without workers, and would starve behind another backlog. So a queue without a start for 3 s has no bound, and every fourth start of another task frees a slot.
With 512 partitions, one slot each is too many for few workers, so a wait over 30 ms delays the slot's reuse. That part ran only with one partition in the simulator, and with 12 on processes.
A workflow with pending inputs that gets a live write goes to the front of the queue of passes.

`--nodes 1 --scale 1 --load 5` on a 32-vCPU AMD EPYC guest, one run each. Only the third ran to its verdict: it passed, and repeated none of the 20,300 steps.

| | The rate | The bound, with a profiler | 5e051a89 | The same without the p99 rule |
| --- | --- | --- | --- | --- |
| The virtual cores waited for the host, s | **3,873** | 9 | 18 | 11 |
| Refused attempts | 617 | 0 | 0 | 0 |
| Forked workflows' p99, steady and during, ms | Lost | 7.6; 34 | 8.2; 32 | 9.0; 36 |
| Their longest step, ms | Lost | 102 | 85 | 97 |
| The old site's p99, steady and during, ms | Lost | 6.4; 27 | 6.1; 26 | 7.1; 32 |
| The new site's | Lost | 7.0; 23 | 6.5; 23 | 7.0; 24 |
| Reconciliation, s | 121 | 76 | 68 | 57 |

The first run was disturbed, and reached its time limit before it printed its latencies. So f8211819 above is the fair comparison. The checker's own workflows have a low rate, and no run had live load near 70% of saturation.

After the second run, with the checker paused, `rollback list` printed its first line after 1.8 s and 100,000 records after 12 s. `rollback steps` took 7.6 s. A list without any record takes 1.9 s too, so the first line's time is the command's start.

## What stands in the way

- **The p99 is a garbage collection.** In the third run the old site paused 320 times for 4.2 s, which is 6% of the time, and the new site 249 times for 3.2 s. The median pause is 12 ms, and a remark takes 18.
  Twice the steady p99 is 13 ms, so any step that meets a pause misses it. The p90 rises from 4 to 10 ms. The nodes have 1 GB of heap. Next: less allocation and fewer survivors per fork, and a run with ZGC.
- **The duration is the pacer's answer to those pauses.** It lowers the rate while the commits' p99 is over twice its steady value, which held in 12 to 63% of the old site's windows. Without that rule the run meets the 60 s, and the old site's p99 is 6 ms higher.
  The rule stays, because that is one run on one size of node, and the pacer of old backlogs shares it. Next: three pairs of runs, also on nodes of two cores.
- **Refusals on saturated cores.** With all three sites and the checker on six cores of an overloaded machine, c93a38f0 refused 8 attempts at `--scale 0.05`, and 39 at `--scale 0.1`, all of those in the first 5 s. An earlier run there, on a quieter machine, refused none.
  The third site then catches up unpaced on the same cores. The commits after 5e051a89 did not run at full size.
- **The workers.** Each fork costs a workflow task, so the scenario's 64 pollers must complete 3,400 per second.
- **The old site's warm-up** no longer starts during its catch-up. Local clusters have no warm-up, so the gain is not measured.
