# Paced rebuilds

## Problem

A failover with 20 s of lag strands about 1.2 million events. When the link heals, the old site
switches and rebuilds each forked workflow, and the new site re-injects their signals. The target is
a live p99 of at most twice its steady value, and reconciliation within 60 s. **It is not met.**

## Design

The switch commits at once and blocks only its workflow. The fold runs off the loop, in slices of at
most 256 transitions or 256 KB. All background work of a node draws on one budget, whose rate follows
the mean commit latency of live updates.

A fixed rate was rejected without building it: no value suits both an idle standby and a busy node.
Thread priorities cannot slow the part that runs on the loops and in Raft entries.

## What each part gains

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

## Wrong guesses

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

## Next

The controller sees only its own node's mean latency. It misses the tail, followers on other nodes,
and a third site that shares the machine and has no live traffic to slow it. Reconciliation in 60 s at
full scale needs about 1,100 forks per second on each of three nodes, and the paced runs reached 200
to 500. Measure on separate machines, with compiled code, before tuning further.
