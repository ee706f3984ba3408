# The Raft library

## Problem

A node holds up to 130 groups, a dead node's partitions may pause for 3 s, and a member must catch up
after any absence, with any disk. Ratis and SOFAJRaft were ruled out before the work began: about 1,000
threads per JVM, 300 µs per proposal, and no virtual clock. MicroRaft 0.9 passed that test at 58 µs, so
it came first, with the option of replacing it behind `ReplicatedLog`.

## What was built

| Commit | Design |
| --- | --- |
| `b2c53a8` | MicroRaft on our loops, log and transport. The adapter had fixed members and no state transfer. |
| `b1bae6c` | Our own I/O-free core, on the same log, sessions, loops and message format |

MicroRaft expects `flush` to block. The adapter let it return at once, held votes and responses until the
log was durable, and capped the commit index at the durable index.

`ConsensusBenchmark` ran on both in the simulator, in virtual time, with 1 ms syncs.

| | MicroRaft | Own core |
| --- | --- | --- |
| Pause after the leader loses power, p50 / max | 3,153 / 4,185 ms | 1,526 / 2,116 ms |
| Pause after SIGKILL, p50 / max | 3,140 / 4,131 ms | 55 / 521 ms |
| Commit in a site at 800 writes/s, p50 / p99 | 1.9 / 3.5 ms | 0.8 / 1.7 ms |
| Commit of 9 voters over 80 ms, p50 / p99 | 122 / 255 ms | 87 / 91 ms |
| Leaders of 126 new groups on three nodes | 17, 88, 21 | 42, 42, 42 |
| First write in all of them | 769 ms | 255 ms |
| Idle frames per node and second | 38 | 19 |
| Catch-up on 2,000 entries | 500 ms | 378 ms |
| Catch-up on 30,000 entries | none in 2 minutes | 178 ms |
| Catch-up on an empty disk | none in 2 minutes | 261 ms |

A pause is the longest gap between two acknowledgements, so it includes the gap between two writes, 50 ms
on average. CPU on real processes was not compared.

## Decision

The own core stayed.

- MicroRaft's timeouts are whole seconds. The adapter used a heartbeat of 1 s, the minimum, and a timeout
  of 2 s, which it checks once per heartbeat. More than half of the pauses missed the target.
- One append in flight per follower makes a commit wait for the previous round trip.
- The 30,000-entry row is the adapter's limit as much as the library's: it carried no snapshots. Closing
  that gap meant feeding entries from disk past a log that MicroRaft keeps in the heap.
- A replica that must not vote after a restart cannot be expressed through its interfaces, except by
  removing and adding the member, which needs the very quorum that a power cut takes away.

The core is about 1,500 lines. Members keep their `NodeId` for life, so placement knows nothing of
incarnations. Batches do not name their predecessor, as was planned for MicroRaft: within a term the
leader's log only grows and never refuses an entry, so a session's entries commit as a prefix.

## Wrong guesses

- MicroRaft first appeared to hang for good in some seeds, and its pre-vote code looked guilty. The fault
  was the adapter's: the monotonic clock can be negative, and MicroRaft needs positive times.
- The pause after SIGKILL first measured 308 ms, which suggested a lost pre-vote, and the stronger
  candidate was made to repeat its request. That changed nothing: the benchmark was taking the longest gap
  of 15 s of random writes, and the election itself takes 2 ms. With the benchmark fixed, the repeat gains
  nothing there (55.6 against 54.9 ms), because both followers see the disconnect together. It stays for
  the case in which they do not, where it should save one tick.

## How strong the tests are

`RandomFaultTest` passed its first 1,150 seeds, which proved little. Fifteen safety and liveness rules were
then removed, one at a time. The simulator tests caught eight. They missed: counting a recovering
member's acknowledgements, admitting it without confirmation, committing an entry of an earlier term by
counting, sending a vote before its sync, not outwaiting ballots among five voters, and two rules of the
state transfer. `RaftReplicaTest` and two cases of `CatchUpTest` script those, and all fifteen now fail.

The simulation of whole deployments found two bugs that these tests could not:

- Recovered replicas were added by a queued task, and a peer's message could overtake it and create an
  empty twin. That gave two leaders in a term. They are now created before any handler is registered.
- The second is in [old-disks.md](old-disks.md). `RandomFaultTest` repairs every fault before it
  demands progress, so it cannot see a group that waits needlessly.

## Idle cost

The target of 1% of a core is missed. With 128 partitions on each of three local nodes and four data loops,
an idle node used 3.3% between 80 and 110 s after its start, on a loaded machine: 1.0% in network threads,
1.0% in the JIT compiler, 0.7% in data loops, 0.4% in the control loop and 0.1% in the log writer. Most of it
is wake-ups, since each loop ticks four times a second and sends its own heartbeat frame to each peer.
[socket-loops.md](socket-loops.md) has the later changes and figures.
