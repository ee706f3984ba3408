# The lease

## Problem

A site that cannot confirm that it is active must refuse writes. Cadence and Temporal have no such
mechanism: an isolated site keeps writing and dispatching. The lease must not refuse writes when a
standby dies, must let a successor write within 10 s, must survive voters with empty or old disks,
and must not cost traffic per namespace and node.

## Options

Only the last was built. The others were rejected on paper, for the reasons given.

| Option | Calls per second, 1,000 namespaces, 3 x 30 nodes, two renewals a second | Why not |
| --- | --- | --- |
| A lease per namespace, renewed through the global Raft log | 2,000 commits across sites, plus distribution | An election of the global leader stops renewal, so a standby's death can refuse writes |
| Each node asks the voters for each namespace | 540,000 | Traffic; one surviving node keeps a dead site active |
| A lease per site, and a table of revoked versions on each voter's disk | 270 | An old disk forgets a revocation, so the voter must read the global group at start anyway |
| **A lease per site on a directory revision** | 270: 54 grants, 180 polls, 36 reports | |

The chosen lease is a read lease on the directory: "until this time, no forced failover takes effect
that revision r does not show". Three things followed from that view.

- Voters store nothing. The revocation is an entry in the global log. A restarted voter reads the log
  linearizably before it grants, and assumes a grant at revision 0 for one lease duration.
- The coordinator does no clock arithmetic. Each voter reports the lowest revision of its unexpired
  grants to a site, and a majority at or above the revocation is the proof.
- Grants carry directory deltas, so a site that is cut from the global leader still learns of
  failovers, through the third site's voters.

## Decisions inside it

**Graceful failover has no separate release.** A release would need every node of the source site to
acknowledge, so one dead node would make the pause 5 s. Every partition has already committed a fence,
which stops the same writes. The cost: the source's nodes can report `Active` for a moment after the
target starts, so a check of R1 must look at writes.

**The wait for low lag comes before the attempt is recorded.** A recorded attempt then always means
"fence and drain", and a new coordinator can repeat it without more state.

**Failure detection goes through the voters.** If the global leader judged sites by its own
connections, a cut between two sites would look like a death. Counting grants was the next idea, and
is wrong for a site that can send but not receive: the voters grant, and the site never has a lease.
So each request reports the lease that the site really has.

**The target must have had its lease for 5 s.** After a pause of all machines every lease has lapsed,
and without this rule the first site to wake would take over.

**Empty and restored disks.** A site stores a random incarnation and a renewal count. A new incarnation
revokes the site's versions in the same commit that registers it. A count below what a voter has seen
means restored disks. The count rises only after a successful round; otherwise an isolated restored site
would count its way past the voters. Detection needs a voter that has run since the newer count, so it
does not cover a restore while all other sites restart. The first version skipped unreplicated
namespaces, which could then reuse transition IDs after a restore.

## Numbers

3 x 3 processes, 12 partitions, 150 ms round trip, 24 clients that signal through a standby with
`forward-writes`. The 32-vCPU machine was shared, with a load average of 40 to 100.

| Measure | Result |
| --- | --- |
| Graceful failover: longest gap between two acknowledged signals, 4 runs | 0.55, 0.63, 0.86, 1.01 s; no client error |
| SIGKILL of the active site, delay 2 s, coordinator tick 250 ms: start of the lag window to the last activation, 3 runs | 8.5, 8.6, 9.1 s |
| The same with delay 1 s and a 50 ms tick during a failover | 7.4, 7.4, 9.2 s |
| Those three runs as the clients saw them, with a 1 s deadline | 7.2, 7.5, 8.0 s |
| Forced failover of a healthy site | 5.4 s |

The two changes were measured together. The step from revocation to activation, which only the tick
affects, was about 1.2 s both before and after, so the gain is the delay's. A delay below 1 s gains
nothing, because the last grants expire 5.5 s after the death.

With a 10 s deadline the clients first saw gaps of 10.0 s. That was not the failover: a write that had
been relayed to the dead site waited out its attempts there.

## Do the tests catch a broken lease?

| Change in a scratch copy | Caught by |
| --- | --- |
| The coordinator does not wait for the revocation | `leaseHoldsWhenClockRatesAreOffByFourPercent` and others |
| A grant lasts 4 s on the voter | The same |
| A restarted voter assumes no grant | `restartedVoterOutwaitsTheGrantsOfItsEarlierProcess` |
| A restarted voter grants before it has read the directory | `voterWithAnOldDiskDoesNotGrantARevokedLease` |
| The renewal count is ignored | `activeSiteThatReturnsWithOldDisksNeverWritesUnderItsOldVersion` |

The first versions of the clock and restart tests passed with the lease broken. They stopped the old
site's client at the moment of activation, so they could never see a later write.

## Suspended machines

`CLOCK_MONOTONIC` stops during a suspension: a resumed site acknowledged 69 signals in 4.4 s after another had taken over.
`CLOCK_BOOTTIME` covers a suspension that the kernel knows of, but not every pause of a virtual machine. The wall clock can cover
that, but can also step back. A holder therefore takes the larger of the two elapsed times, at each hop of the lease. Voters keep
the monotonic clock, since a grant that lasts too long only delays a failover.

Folding wall-clock steps into the node's monotonic clock was rejected without a trial: a forward step at the voters would end
their grants early, which is unsafe. In the simulator, steps of +30 s, -60 s and +30 s at the active site refuse no write.
