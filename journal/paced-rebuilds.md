# Paced rebuilds

## Problem

A failover with 20 s of lag strands about 1.2 million events. When the link heals, the old site
switches and rebuilds each forked workflow, and the new site re-injects their signals. The target is
a live p99 of at most twice its steady value, and reconciliation within 60 s. Release 0.1.0 missed it.
[On separate machines](#on-separate-machines) has the current figures and the profile.

## Design

The switch commits at once and blocks only its workflow. The fold runs off the loop, in slices of at
most 256 transitions or 256 KB. All background work of a node draws on one budget, whose rate follows
the commit latency of live updates.

A fixed rate was rejected without building it: no value suits both an idle standby and a busy node.
Thread priorities cannot slow the part that runs on the loops and in Raft entries.

## The first version

All runs are `anabranch check --scenario stranded-storm`, with nine nodes and the clients on one
machine. Each is a single run, on machines that were CPU-starved or shared. Differences below about
2x are noise.

First version, `--scale 0.1` (133,000 stranded events, 20,400 forks), 8 cores, a different machine
for each row:

| Rebuild | Live p99 at east, steady and during | At central | Reconciliation |
| --- | --- | --- | --- |
| Full, unpaced | 41 and 6,017 ms | 51 and 3,213 ms | 38 s |
| Full, paced | 195 and 14,950 ms | 237 and 5,272 ms | 56 s |
| From checkpoints, unpaced | 73 and 5,788 ms | 87 and 7,979 ms | 37 s |
| From checkpoints, paced | 55 and 4,497 ms | 58 and 3,562 ms | 38 s |

Pacing gained nothing. At `--scale 1` the old site had not caught up after 180 s.

After the changes below, `--scale 0.03` (42,000 stranded events), 32 cores with a load average of 40
to 75 from other work:

| Rebuild | Live p99 at east, steady and during | At central | Reconciliation |
| --- | --- | --- | --- |
| From checkpoints, unpaced | 64 and 905 ms | 73 and 525 ms | 8.7 s |
| From checkpoints, paced | 25 and 197 ms | 25 and 209 ms | 30.3 s |

Pacing now lowers the p99 during reconciliation by 2.5 to 4.6x, and takes 3.5x as long. The unpaced
run had the busier machine, so part of that gain is noise: relative to its own steady value the p99
rose 7 to 14x unpaced and 8x paced.

Checkpoints, at `--scale 0.04`: one node folded 15,092 transitions in 2,744 rebuilds with them, and
18,775 in 2,703 without. The count understates the gain, because this scenario builds its long
histories from few, very large transitions. No effect on latency was distinguishable from noise.

### Wrong guesses

- **That the fold is the cost.** On the rebuilding node it was 3% of CPU. JIT compilation of paths
  that had never run was 39%, and parsing received segments 6%.
- **That pacing the stores paces the stream.** A healed link delivers every retransmitted window at
  once. The receiver parsed all of them on the loop, and started the loads for all of them, before
  the first paced store. It now parses a segment in its turn and reads 64 transitions ahead.
- **That the minimum rate could be generous.** At 2,000 per loop and second the controller sat at
  its minimum throughout. It is now 400. So that another cause of latency cannot hold it there, the
  baseline then drifts towards the observed latency.
- **That a window without slow commits is a good window.** While live commits stalled completely,
  the rate rose. It now holds for a second after the last live commit.
- **That an overdue timer is background work.** A burst of 5,000 timers per second fell 2 s behind,
  was paced by the latency that it caused itself, and ran at 715 per second. Now only timers that
  fell due before the site could write are paced, and by at most 50 ms each. A shorter burst at
  the same rate (10,000 timers, on the shared machine) then ran at 1,736 per second, 2.7 s late at the
  median. The two runs are not comparable, and that burst has not been profiled.

## At full size, in release 0.1.0

Two set-ups appear below. *Full* is `--scale 1` with nine nodes and the clients on an idle 32-vCPU AMD
EPYC guest. *Small* is `--scale 0.15 --nodes 1` on 8 vCPUs, run once on each of three machines whose
speeds differ by up to 2x. CPU is that of all processes, from the heal to the end of reconciliation.
Most runs were stopped there.

The first full run (`e733575`, with more set-up calls in flight) kept every promise. It took 171 s and
4,230 core-seconds, and live p99 rose from 19 to 62 ms. On 8 vCPUs it took 1,120 s, and also passed.

### What the time went to

| Cause | Evidence | Change |
| --- | --- | --- |
| Retransmission | Reading segments was 10 to 29% of a node's CPU, most at the site that had nothing to send. A segment that waited 2 s for the pacer was dropped, its sender read and sent its whole window again, and the third site relayed the same entries. | The receiver keeps the segment and answers "queued". A site relays only to a peer that makes no progress. |
| Compaction | 28% of all CPU, with every node's compaction thread saturated | See [compaction](compaction.md). Now 6 to 14%. |
| Counting the backlog | 9% of the old site's CPU: each `describe` scanned all marks and pending inputs, on the threads that live reads use | A count of unfinished work is reused for up to 2 s. Each loop runs one long read at a time. |
| Reads and commits per fork | Three page reads, two lookups and three commits to re-inject one signal | One lookup and one commit, and a page read only if the rows are not cached |
| Garbage collection | G1 paused each node for 2% of the time, for up to 134 ms. The checker's own pauses, of up to 63 ms, counted against every step in flight. | The checker uses ZGC. For the nodes, see below. |

### What each change gains

Small set-up. Each row adds one commit to the row above. The three values are the three machines.

| Commit | CPU, core-seconds | Reconciliation, s | Worse site's live p99, ms |
| --- | --- | --- | --- |
| `838ca87`, before | 370, 630, 263 | 48, 79, 32 | 488, 1,221, 259 |
| `bbb75c2`, queued segments | 256, 413, 213 | 35, 60, 33 | 216, 325, 84 |
| `5bd984c`, one commit per re-injection | 274, 326, 198 | 41, 42, 30 | 1,068, 428, 95 |
| `1eb0c7c`, reused counts and one long read per loop | 289, 350, 209 | 45, 52, 33 | 167, 5,849, 81 |
| `bb9271f`, geometric mean, ticks, paced reads | 213, 244, 143 | 25, 28, 18 | 378, 444, 1,026 |
| `388b68c`, fewer scans | 222, 236, 179 | 26, 24, 21 | 329, 657, 316 |
| `388b68c` without pacing | 204, 220, 119 | 22, 22, 13 | 2,517, 2,546, 2,767 |
| `388b68c` without checkpoints | 231, 294, 168 | 27, 34, 22 | 1,109, 496, 180 |

Steady p99 was 6 to 30 ms. Only the first change is a clear gain in cost, of 19 to 34%. The second,
third and fifth are within the noise of this set-up. The fourth lowers CPU mainly because it ends
sooner, and live traffic takes 3 to 4 cores throughout. It also made latency worse, which was a bug.

### The controller did not control

Halving its margin, from 1.8 to 1.3 times the baseline, changed a full run only from 75 to 81 s. A
trace of the controller showed why. In the first second after the heal, code that has never run
stalls commits for hundreds of milliseconds. The rate fell, the baseline began to drift towards the
observed latency, and a few such windows took it from 0.4 to 4.9 ms. The target was then never
reached again. Three fixes:

- The baseline grows by a bounded factor per window.
- Only a whole second without background work counts as idle. Before, each gap in a backlog did.
- The rate rises only while at least half of it is used. It had reached twice the work done.

A catch-up stream also waits, for at most 100 ms per batch, while more than 128 marked workflows are
queued. It had run so far ahead that passes no longer found their rows in memory.

A new stream starts with a window of 256 KB, which grows to 1 MB. A healed link had made every
partition read and decompress a full window per peer at once. That change was not measured by itself,
and the first 5 s still hold the slowest steps, of up to 575 ms.

Small set-up again, on busier hosts, so compare only within this table:

| Commit | CPU, core-seconds | Reconciliation, s | Worse site's live p99, ms |
| --- | --- | --- | --- |
| `83746e1`, stream waits for passes, gaps are not idle | 180, 197, 144 | 25, 25, 21 | 224, 1,107, 166 |
| `ae63d4c`, bounded baseline | 290, 300, 187 | 46, 41, 29 | 190, 304, 841 |
| `ae63d4c` without pacing | 178, 195, 136 | 22, 23, 17 | 3,324, 5,415, 3,236 |
| `ae63d4c` without checkpoints | 280, 299, 209 | 44, 41, 32 | 205, 1,320, 183 |

Pacing lowers p99 by 4 to 18x and takes about twice as long. Checkpoints make no measurable
difference: the long histories of this scenario consist of few, large transitions, and the small
forks, which have no checkpoint, are 98.5% of the rebuilds.

### Full runs

One run each. "ZGC" also means a 2 GB heap and the default store memory of 512 MiB, where a local
cluster has G1, 1 GB and 96 MiB. The p99 is that of the worse site.

| Code | Nodes | Reconciliation, s | CPU, core-seconds | Live p99, steady and during, ms |
| --- | --- | --- | --- | --- |
| `e733575` | G1 | 171 | 4,230 | 19 and 62 |
| About `bb9271f`, noisy host | G1 | 108 | 2,090 | 12 and 54 |
| The same | ZGC | 76 | 1,660 | 12 and 38 |
| `9430249` | G1, pause goal 8 ms | 74 | 1,710 | 12 and 81 |
| The same | ZGC | 75 | 1,550 | 9 and 39 |
| The same, margin 1.3 | ZGC | 81 | 1,560 | 9 and 33 |
| `3f438cb`, margin 1.8 and 1 ms | G1, pause goal 10 ms | 72 | 1,630 | 11 and 83 |
| The same | ZGC | 61 | 1,310 | 11 and 49 |

`3f438cb` had a worse p99 than the first run, so the margin became 1.5 and 0.5 ms (`d492fe1`). The
final runs are of `6a6387a`, with G1. The first ran to the end and kept every promise.

| Pacing | Reconciliation, s | CPU, core-seconds | Live p99, steady and during, ms |
| --- | --- | --- | --- |
| On | 85 | 1,690 | 7.9 and 34 |
| On | 89 | 1,740 | 11.1 and 39 |
| On | 78 | 1,570 | 8.8 and 35 |
| Off, one run | 40 | 1,060 | 9.8 and 541 |

### Why the target is missed

The machine is the limit. Live traffic and the checker take about 5 cores, and a fork costs 5 to 6 ms
over its nine replicas, its workflow task and its worker, down from about 17. Sixty seconds therefore
need 22 to 26 of the 32 vCPUs, and at that load the median step already takes 2.5 to 3 times as long.
The steady p99 has meanwhile fallen from 19 to about 9 ms, which lowers the limit to 18 ms: about one G1
pause.

The profile is flat. Shares of one node's CPU at `9430249`:

| | Old site | New site |
| --- | --- | --- |
| Background reads | 36% | 26% |
| of which folds, or histories for the woken workflows | 9% | 7% |
| of which writing the store's buffer before a read | 6% | 6% |
| of which segments to ship | 5% | 3% |
| of which counting the backlog | 5% | under 2% |
| Event loops, with Raft and peer sockets | 23% | 26% |
| Compaction and flushes | 17% | 20% |
| JIT compilation | 9% | 9% |
| gRPC | 3% | 8% |

### More wrong guesses

- **That a lower G1 pause goal shortens the tail.** With 8 or 10 ms the nodes paused four times as
  often, for 3.5% of the time instead of 1.3%, and the longest pause stayed at 35 to 60 ms.
- **That the block cache was too small.** Five times the store memory left the cost of background
  reads unchanged. The profile has it in iterator seeks and filter lookups.
- **That a timed-out status meant no work.** The checker read a missing status as zero pending inputs.
  It now waits for one.

## On separate machines

The checker relays between the sites, so it can hold replication without access to the machines. Packet filters were
rejected, because leases and replication share a port. All machines are AMD EPYC guests on shared hosts, which took up to
one vCPU from a guest. Their network runs in user space on their own cores, with about 3 ms per round trip.

### Where a fork's time went

The first run had three nodes of 4 vCPUs per site. It was stopped after 110 s, when one node of the old site was still behind.
Live p99 was about 2.5 times its steady value. A node spent 16 to 30% of its CPU time on background reads, and a standby did most
of them to learn what it had just written:

- Each pass looked up the lost input, whose only occurrence was the transition that had just lost.
- When the re-injected copy arrived, a second pass scanned the pending inputs and the input's occurrences.
- A switch read the history for the lost transitions, committed, and read the same history for the fold.
- Each `describe` scanned the tombstones of a partition that had finished.
- Flagged workflows stayed cached until their copies arrived, so young collections copied the whole backlog.

### What each change gains

The changes share the commit `705b89cf`, and were not timed one by one: a run costs 7 core-hours. Each removes its own call stack, so the
table has that stack's CPU time in the profile of one node per site, in µs per fork and site, before and after. The second
profile is from other machines, on which stacks without any change, such as gRPC, also fell by up to 46%, since the run was shorter.
Only larger ratios are evidence.

| Change | Old site | New site | Third site |
| --- | --- | --- | --- |
| No lookup if the head has one hash for the input, whose occurrence is known; at standbys with the next row | 186, 16 | 56, 1 | 121, 21 |
| The head lists the pending inputs, so a copy clears the flag without a pass | 67, 6 | 7, 1 | 68, 9 |
| The head says that no step is salvageable | 1, 0 | 47, 0 | 0, 0 |
| A short history is folded in the switch's read and commit; the saved commit is not counted | 196, 106 | | |
| No status scan while no flag was written since an empty one | 180, 31 | 62, 25 | 141, 21 |
| Eviction after the pass: loads | 50, 82 | | 37, 67 |
| The same: young pauses in ms, typical | 35, 14 | | |
| The whole process, with live traffic | 2,750, 1,580 | 2,720, 1,650 | 1,790, 920 |

The profile is now flat again: event loops 34 to 41%, background reads 16 to 21%, store and log writes 12 to 13%, compaction 8 to 13%,
gRPC 5 to 11% and compilation 6 to 9%. At the new site, most of a fork is the workflow task that its signal causes.

### The controller

A node's work delays the commits of all three replicas, but each node controls its own rate. With one margin for all, nothing
equalizes the rates: one node ran at 41,000 while the others had 5,000 and 8,000, and the slowest decides the duration. The margin now
falls with the square root of the rate, from 50% down to a minimum.

These runs had three nodes of 6 vCPUs at the old and at the new site, the third site on one machine of 8, and the checker on
another. Each row is one run, and the hosts' load changed between them, as the steady values show.

| Margin | Reconciliation, s | Old site's p99, steady and during, ms | New site's | Graceful failover, s | Takeover, s |
| --- | --- | --- | --- | --- | --- |
| Fixed at 50%, with the profiler | 48.8 | 28 and 65 | 26 and 58 | 0.85 | 6.2 |
| Down to 20%, beside the standby warm-up | 77.5 | 37 and 89 | 33 and 57 | 0.46 | 6.5 |
| Down to 20% | 69.4 | 37 and 55 | 45 and 82 | 0.47 | 6.2 |
| Down to 38%, the default | 53.3 | 30.1 and 62.0 | 26.3 and 52.9 | 0.45 | 6.5 |

The default meets the duration, and misses the latency limit with 2.06 and 2.01 times the steady p99. The first and the last run
kept every promise. The other two were stopped before their verdicts. No run on these machines had pacing off.

### Failures and wrong guesses

- **The standby warm-up started at the heal.** The old site had never replicated before, and its live traffic was below the rate
  that stops a warm-up. It took over a core per node for code that was long compiled. A node that has served real steps now skips it.
- **A checker with 4 vCPUs** was saturated by the relay for 3 s after the heal, which counted as live latency.
- **Profiling at `--scale 0.1` on three cores** showed only overload: live steps waited up to 120 s. It kept every promise.

### Not tried

- The first 5 s still have the slowest steps. Each node then also has a remark pause of 35 to 60 ms, for a collection that the growth
  of the code cache starts.
- A signal that follows the tail. The geometric mean ignores pauses on purpose, and the target is a p99.
- A network with short round trips, where the steady p99 is lower and the ratio is harder to meet.

## The first second, and the tail

A trace of the controller showed that the work did not obey it. In the first second after the heal, a node did 8,500 units at a rate of 400 to 1,000 per second. Each of 12 partitions stored 64 transitions
before its first permit, prepared up to 128 branch switches ahead, and read 128 KiB for each site. The debt is capped at 2 s, so all those permits fell due together 2 s later. Afterwards each batch of 64 switches held a loop for tens of milliseconds.

`stranded-storm --nodes 1 --scale 0.04 --load 1`, with one core for each node and one for the checker, on a busy machine. One run each, and each row includes those above it.

| Change | Old site's p99: steady, first 5 s, whole, ms | New site's | Reconciliation, s |
| --- | --- | --- | --- |
| Before | 24, 406, 125 | 23, 138, 72 | 30 |
| Batches of 12 instead of 64 | 24, 163, 87 | 25, 227, 69 | 43 |
| A permit before the first batch, reads 8 ahead, and segments of 16 KiB of a replaced log. Disturbed by the disk | 82, 140, 112 | 73, 160, 114 | 42 |
| Batches and reads of 16, and the rate falls while 1% of the commits take twice the steady p99 | 24, 105, 48 | 26, 63, 42 | 45 |

The third row cannot be compared, so the gains of the last two changes were not separated. Lower latency costs half as much time again.

**Wrong guess**, since the first version: that the margin decides the p99. The size of the unpaced bursts did.

The final code, three runs of each size. The larger has three cores per node on an otherwise idle machine, beside two other scenarios.

| Scale | Old site's p99, as a multiple of its steady value | New site's | Steady p99, ms | Reconciliation, s |
| --- | --- | --- | --- | --- |
| 0.04 | 2.5; 1.7; 2.5 | 2.2; 1.5; 2.0 | 21 to 33 | 45; 46; 54 |
| 0.15 | 3.1; 2.7; 4.0 | 2.1; 3.0; 2.2 | 10 to 12 | 36; 37; 43 |

**The target is still missed.** At a steady p99 of 11 ms the first 5 s have 60 to 108 ms at the old site, and the rest 19 to 56 ms. The earlier code was not run at that size, nor was any run at the full size or beside updates.
Next to try: the controller sees commits only, and not the wait for a loop or a read before them; and a standby does not compile the code of a branch switch before it needs it.
