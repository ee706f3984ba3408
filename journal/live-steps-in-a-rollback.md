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

Messages still wait for the partition's tail, if their sender or target has a partial tail and no write under the new version. Sending a stranded message earlier would fork targets whose tails have not begun to arrive.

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

**The final code was not run at that size.** It adds the pacing by task waits below. With `--scale 0.15 --load 1`, and all three sites and the checker on five cores of a busy machine:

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
| Also the wait of the workflow tasks of runs with a re-injection. Chosen | 4,035; 1,438 | 1.1 s | 83 |
| Also a slow increase after each delay: 411ed014, removed in e92349c4 | 8,608; 1,459 | 1.6 s | 88 |

A wrong guess: that the later refusals come from the rate's overshoot. The slow increase removed none.

## What stands in the way

- **Refusals and the p99.** In the first 5 s after the heal, every run on five cores had a p99 of 170 to 420 ms even in other namespaces, and idle time was nil. The third site, which has no live traffic, then catches up unpaced on the same cores.
  At full size those seconds were like the rest, so five cores cannot show whether the final code still refuses there. Next: one run at full size, and a bound on the re-injected tasks that have not started, in place of a rate.
- **The duration.** It grew, from 68 to 76 s to 80 to 99 s. Live steps now run during the reconciliation instead of after it, and the rate yields to them. At full size the whole run used 9 of 32 cores on average, so the pacer's margin sets the duration, and not the CPU.
  The profile is flat: storing the tail is 20% of the old site's samples and 6% of the new site's, and the index is not among the first 110 methods. A wider margin would shorten it, at the cost of a p99 that already misses its target.
- **The old site's warm-up** no longer starts during its catch-up. Local clusters have no warm-up, so the gain is not measured.
