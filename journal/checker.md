# The black-box checker

## Problem

The simulator sees every transition, but it shares its authors' understanding of the server, and it
runs no real SDK, socket or thread. A user needs to check the promises without trusting either. The
checker may therefore use only Temporal's API and the reports that AdminService publishes.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How to judge | A general linearizability checker; a rule per promise | Rules. A reported rollback is not linearizable, and is exactly what must be allowed. |
| Where to record | In workflow and activity code; in a gRPC interceptor | The interceptor. It is below the SDK's retries, and sees dispatches and acknowledgements that user code never does. |
| Which site gets writes | The active one; all | All, always. A site that wrongly accepts writes is caught within milliseconds. |
| How to recognize a losing branch from outside | Decode task tokens; use the reports | The reports. A dispatch is a transition (R4), so a dispatched step that is missing from the final history must be followed by a switch at that site that loses that version. |

## What it found in the server

| Seen | Cause |
| --- | --- |
| Event 164 changed at all three sites, with no rollback | History reads showed every client the Scheduled event of an update's workflow task that was not stored. A timer then took its place. They now appear only for a running sticky task, and are marked. |
| Failover versions 11, 10, 11 in one history | A buffered event kept its old version when it was flushed. |
| An acknowledged update was in no history, but reported as re-injected | A reset arrived 104 ms after the re-injection, before a workflow task, and did not carry it over. 1 of 16 seeds. |
| A node exited instead of repairing a corrupt table file, in 3 of about 20 seeds | A new write buffer drained into the corrupt store when the halted node closed it. |
| `getResult` failed during a rolling restart | Shutdown ended history long polls with `CANCELLED`, which the SDK does not retry. |

## Where the checker was wrong

- It took a step that a reset schedules again for a task of a losing branch, because there is no new
  Scheduled event. The rule now expects the reset's time.
- It retried an update without a run ID, and reported the second execution after continue-as-new.
  Update IDs are unique only within a run, so retries now name the run.
- It reported a signal as lost that was in a run which nobody had seen: re-injection reopened the run
  and a re-injected termination closed it in the same millisecond. It now also lists all runs.
- Its write probe retried at random nodes. With one node of three paused and 500 ms per attempt, the
  worst of 160 probes measured the probe's luck: 3 s and more. It now tries the nodes in turn.
- With one site, it copied a disk 0.3 s before it killed the only other witness. The guarantees exclude a copy from
  those last 2 s, and the two remaining nodes did vouch for each other. It now waits 2.5 s there.
- Adding a node rewrote every configuration file in place while the previous new node was reading its own.

## Can it fail?

Each row is the scenario `failover`, seed 3, once, on a server with one line changed.

| Change | Result |
| --- | --- |
| R1: the lease never expires | `ActiveSiteRule`, 1,156 violations; `LosingBranchRule`, 112 |
| R4: tokens are not compared with the start transition | **Not caught**, also after slow steps and a check of each result against its input were added. It needs a stale token whose event ID and attempt are running on the winner at that moment. |
| R5: a transition is stored without its parent | Timeout: standby sites keep pending inputs for ever |
| R6: no relay | **Not caught.** Every site returns, so the origin delivers everything in the end. |
| R7: no pending inputs | `InputDeliveryRule`, 387 |
| R8: no record of a switch | `StableOrderRule`, 254; `LosingBranchRule`, 286 |

Random traffic does not reach the two misses, so `failover` now scripts both as site faults of their own.

| Change | Fault | Result, seed 3 |
| --- | --- | --- |
| R4: an activity's token is not compared | Both branches of a fork start the same event ID and attempt, and the loser's token is presented | "the losing branch's activity token ... was accepted" |
| R4: a workflow task's token is not compared | The same | "the losing branch's workflow task token ... was accepted" |
| R6: no relay | A start reaches one survivor only, and its site stays dead | Timeout: the other survivor never stores it |

## Disk faults from outside

The server has no fault-injection code, and the checker must run as an ordinary user.

| Option | Why not |
| --- | --- |
| `prlimit` on the file size | Gives `EFBIG` by offset. It is neither a slow disk nor a power cut |
| A size-limited tmpfs, `dm-flakey`, `dm-log-writes`, cgroup I/O limits | Need root or user namespaces, which many hosts disable |
| FUSE | Needs `fusermount` and libfuse, and a killed checker leaves a mount behind |
| A Java file system provider | Misses RocksDB, which writes from native code |
| **A preloaded library** | Chosen. It needs a C compiler, and sees `write`, `pwrite`, `fsync` and `fdatasync` of both |

The library logs the old bytes of each write until a sync covers it. After the kill, the checker restores all
or half of those sectors. Syncs are slowed just before a cut, because otherwise almost nothing is unsynced.

- The first run blamed the server for an empty `identity.properties`. That file is written with `O_SYNC`,
  which the library did not yet treat as a sync.
- A count of lost bytes looked impressive, 85 MB, but was the native library that RocksDB unpacks into the data
  directory at each start. The report now counts log files that changed.
- With 64 MiB segments a check never reached a checkpoint, so `node-faults` now uses 1 MiB.
- The scenario used to restart every stopped node after each fault, which would have hidden a crash. It now
  restarts only those that the fault stops.

## Retention

Expiry deletes the histories that the other rules judge, so expiring workflows have their own namespace and rule.
The first version expected every run to be gone once the lists were empty, and failed in 2 of 5 runs. A run whose
start rolled back is in no list, and stays readable until its rows are freed, some seconds after every site has
stored the deletion. The checker now gives those runs the same minute as the others.

## One hour with bounded memory

A streaming version of each rule would have to know when a fact can no longer roll back. Rounds need no change to
the rules: each has its own workflows, converges, is judged and is forgotten, while the cluster keeps its data. The
price is that no checked workflow lives longer than a round. Restarts reset a leak, so one node is never restarted.

The first hour, just before 322c152, passed: 33 rounds, 171 node faults, 116 failovers, 119,522 saved steps, 64,173 signals,
5,558 updates, 298 resets, 6,651 children, 3,073 scheduled runs and 3,902 expired ones, with no stuck workflow. On the node
that was never restarted, threads stayed at 33 or 34 and descriptors between 156 and 184. The live heap varied between
25 and 35 MiB. Resident memory rose from 348 to 367 MiB in the second half hour, so a slow native leak is not excluded.
The slowest takeover took 11.3 s, and the longest write during a node fault 7.7 s, both with 1% loss.

## Start-up on two cores

The demo took 134 s on two busy hardware threads. A class-data archive cut the CPU time of starting
nine nodes from 36 s to 25 s, and an ahead-of-time cache to 22 s. That is 5% of the demo's 250 s of
CPU, and needs a training run in the build, so neither is used. Together, the C1 compiler alone for
the demo's own process (13 s less CPU), a 3 ms minimum loop cycle and 210 shipments instead of 240
took a run from 104 s to 88 s. Single runs on a shared machine.

## Twenty seeds of each scenario

On 9c4fd40, `failover` passed seeds 41 to 60, with six failovers each. `node-faults` passed 17 of seeds 21 to
40. In seeds 25, 26 and 38 a node met a corrupted table file long after the injection and halted, as it is
meant to. The checker does not restart such a node as a service manager would, so those runs ended without a
verdict. A node now restarts inside its process and repairs itself. On 488af7f, `failover` passed seeds 101 to 120.

On separate machines at 0491e9e, `external` passed through power cuts that dropped unsynced writes: of one
node, of two of three, of a site, and of all nine nodes. It saw 13,693 saved steps and 6,631 signals.

After the redesign of the store, it passed again on seven machines with delays between the sites, while the other sites kept running.
One run cut the power of the whole active site (20,964 steps, 14,491 signals). Another cut one active node, and 25 s after its
restart the other two (13,117 steps, 8,799 signals). Each had one automatic failover, which rolled back and reported 2 and 3 steps.

On ad6cae4, with all faults and rules, both scenarios passed seeds 201 to 220. `failover` had 160 failovers, 49,856 saved
steps and 2,421 forked workflows. `node-faults` had 320 node faults and 87 failovers, and 107 logs lost unsynced writes.

Seed 38 of `node-faults` fails on that commit. All nodes of a site restart and report ready, and one node of each site is
killed at once. The global metadata group then has no leader for the minute that a failover is retried, although six of
its nine voters run. The likely cause is that two of them were still recovering in that group when they reported ready.

## Review of the wait before an old disk

With one site, seed 1 of `LOST_MAJORITY_DISK` lost writes. Its copy was taken 0.3 s before the only other witness stopped, and bb80e0b added
a wait of 2.5 s. A second model reviewed that change.

The test was wrong. Its two surviving disks were those of a power cut, which the guarantees exclude and
[no protocol can tell apart](old-disks.md#what-a-witness-may-conclude). The wait was too long, however: it began after the node had restarted, and so
skipped copies that the guarantees cover. The witness now stops 2 s after the copy's moment. Seeds 1 to 3 pass. Three sites have no wait.

| The copy is taken | It can pass as current for | Because |
| --- | --- | --- |
| Before the witness stops | 1 s and two syncs | A mark is written every 500 ms, and the witness stores it at its own next tick |
| After the witness stops | 2 s | A disk may be three marks ahead, so that an uneven power cut still resumes |

The goal of an interval under a second is therefore missed, narrowly in the first row. `OldDiskTest` now requires the refusal of a copy
from 1.05 s before, at five phases of the tick. Syncing each mark on receipt would halve the first row, at two syncs a second per
observed peer on an idle node. It would leave the second row, and so the stated assumption, unchanged, and was not built.

## The first event of a lost run

`failover` seed 36 failed on f77170d. A run's start lost at one site, and five seconds later its branch won again. In between, the site showed a
first event that it had built from the termination, with another time and version. No rollback record covers the change back, so promise 2 broke.
The record of a lost run now keeps the stored event. The simulator missed it because it compares only the termination of such a run.

## A read on a full disk

`node-faults` seed 30 failed on ed59e61 with one `INTERNAL` error. A read first writes the store's buffer, so it met the full disk before the
node stopped. An I/O error of a node is now `UNAVAILABLE`, which the router retries at the next leader.
