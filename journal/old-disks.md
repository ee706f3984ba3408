# Old disks

## Problem

Raft is safe only if a replica remembers its votes and entries, and a node cannot tell that its disk is
empty by accident or is a copy. The hard case: a write is on exactly two replicas, and one returns with an
old disk while the other is down. The group must wait. Yet a site must come back unattended from a power
cut that one node does not survive, and the two look much alike.

## Options

| Option | Why not |
| --- | --- |
| A new member ID for each empty disk | Misses old disks, and needs a quorum for the change of members |
| Always wait for a confirmed leader or for all voters | A power cut with one dead node needs an operator |
| Witnesses compare boot count and log position | Fails the hard case. The third replica lacks the write because it was cut off, so its observation is as old as the copy. |

The result is the second option, with stricter witnesses as the last resort. Every replica starts out
recovering, so corruption, an empty disk and a copy need no separate protocol.

## What a witness may conclude

An observation proves that a disk is old. It suggests that a disk is current only with evidence that the node
stopped where the marks did: the witness stopped too, or saw the connection close. Otherwise the observation
lapses. Without that rule, the cases of `OldDiskTest` with a cut-off third replica lose writes.

Marks advance twice a second even on an idle node. Marks tied to the log position would cost nothing when
idle, but a copy from any time in an idle period would pass as current.

One case cannot be decided from the two surviving disks: the copy is taken as the last witness dies, the
node writes on with its peer, and the peer is then down. That is the state after a power cut. A witness at
another site can still object, so each node has one where it shares a group.

## What the simulator corrected

- Lapsing was too strict. In 2% of the seeds with one node per site and one site lost, a survivor had lost
  power shortly before, and nobody attested. Witnesses now tell each other whom they no longer hear. If two
  lost the node at the same mark while they still heard each other, it did not write on with either.
- A node whose disk stalled sent no marks, so its observations lapsed. It now repeats its last durable mark.
- A member that began to copy the state was marked as recovering, which seemed the simple and safe choice.
  It was a liveness bug: admission needs a majority without the member, so with the other follower down
  the group never resumed. Such a member has forgotten no vote. It now keeps voting, as if it had only the
  committed entries, and its acknowledgements count once the copy is durable.

A witness whose own disk was stalled at a power cut has an old observation and cannot attest, so the group waits.
Letting another site's witness attest would cover many such cases. It was rejected, because a connection
between sites can close while both nodes run.

## A power cut during a catch-up

A recovering replica used to become attestable only when it had caught up. A copy of the rows can
take an hour, and a power cut in that hour with one dead node needed an operator.

The leader's grant already proves that its log has whatever the member forgot. Once the end of that
log is committed, the member stores it as a vote floor, and from then on its disk is as good as any
other. The floor must be committed: one that was lost with the leader would make the member refuse
every candidate, even with all nodes up. It is a separate field, because a floor beyond the log
otherwise means that the disk has lost entries.

The waits that remain have surviving disks identical to those of the hard case, so they stay.

## Two restarts before an admission

`check --scenario node-faults --seed 38` left the global group without a leader for a minute, with six of nine
voters running. Its schedule has a power cut 5 s before a crash of the site. A scripted case has the same symptom: a site
restarts twice within 4.5 s, and then one node of each site dies. The first partition replica to be admitted starts a new run, while the
global replica still belongs to the run before. Witnesses attested only the last run.

| Option | Outcome |
| --- | --- |
| Attest every replica of a disk that is current | Unsafe. The disk may have been old at the first restart, and only the partitions have caught up since. |
| Attest at the first restart, without the 5 s | Leaves witnesses no time to object |
| Report ready only after the global admission | A crash does not wait for readiness, and a site without a global quorum would serve nothing |
| Ask about each of the last runs | Chosen |

The disk keeps the last marks of four runs, and witnesses store an observation of each. A replica counts if
its run and every later one are attested, each by the same rule as before. Before the change, the case in
`OldDiskTest` passed with one restart and failed with two and four. Afterwards, one run of seed 38 passed, and
the nodes' logs showed earlier runs being attested.

## A leader that cannot receive

It stepped down after 2.5 s, and its followers only then began their 2 s of silence: 4.5 s. A shorter
timeout alone would leave over 3 s. Its request for a pre-vote already tells them that it has stepped
down, so they now campaign at once and do not yield to it. With a timeout of 2 s, the pause in 150
simulated groups is below 3 s.

On nine real processes under 80 signals per second, each node of the active site was cut in turn.
The longest write took 2.1 to 2.3 s for an inbound cut, and 1.4 to 1.7 s for an outbound one.
`check --scenario node-faults` reported more in three runs: 3.5, 4.1 and 4.2 s. In the first, the logs
show new leaders after about 2.1 s. A fourth run took 9.7 s and seems to have included a failover, 5 s after
another node had restarted with a torn log.

The guess was a forwarded call or a leader lookup that waits for a timeout. It was wrong. A trace of each attempt
of the probe showed 1.8 to 2.6 s in eight cuts of a warm site, and up to 3.5 s one second after a restart:

| Part | Time |
| --- | --- |
| The leader steps down, and the election | 2.0 to 2.2 s |
| The new leader has not led since its restart, and loads 2,200 classes, half of them generated at run time | 0.6 to 1 s |
| The probe's next attempt goes to the cut node, and it waits before the one after | 0.6 s |

Loading and linking the named classes on a background thread left 1,200 classes and the same 0.6 s, so that
was dropped. Static initializers and lambdas remain, and concurrent initialization can deadlock. An ahead-of-time cache
from a training run should cover more, and was not tried.

The leader now steps down after 1.5 s, the shortest timeout of a follower, which takes 0.5 s off an inbound cut.
All five seeds of `ReplicationTest` now pause for less than 2 s, and none did before. On real processes,
five cuts, each one second after a restart of the whole site, took 0.6, 1.8, 2.4, 2.9 and 3.0 s at a load
average of 25. Four such cuts had taken 0.6, 2.4, 2.4 and 2.9 s before, so these samples are too few to show the gain, and
the probe's longest write can still exceed 3 s. The 4.2 s was not reproduced.

## Five voters

With three voters, the majority that confirms a leader is everyone else. With five it can miss a candidate
that holds a vote which the recovering replica has forgotten. Tracking incarnations in every message would
close that without clocks. A ballot lifetime of 4 s, which the leader outwaits, is far less code, and the
lease assumes bounded clock rates already. It delays the admission of a global voter by 4.5 s.

## From 2 s to 800 ms

A witness attests a disk that is at most three marks ahead of its observation, so it is blind for four mark intervals. The interval
went from 500 ms to 200 ms. Tolerating fewer marks was not tried: one can be in flight and one unsynced in any power cut.

Two idle sites of three nodes and 12 partitions ran side by side on three shared cores, just after their start. In three windows
of 7 s, a node's threads other than the compiler's used 1.76, 1.67 and 1.71% of a core at 500 ms, and 2.36, 2.25 and 2.37% at
200 ms. The other cost is availability: nodes that lose power more than about 0.4 s apart may no longer attest each other.

## A witness with a backlogged log

One of 20,000 seeds (22819) showed a third cost of the shorter interval. A site lost power while it caught up on large signals. One
node's log took 730 ms per sync, so its durable observation was four marks behind the other survivor's disk, and the site never resumed.

| Option | Outcome |
| --- | --- |
| Tolerate more marks, or slow the marks while a witness lags | Widens the window in which a copy passes |
| Store observations outside the log | A new file, and it does not help if the device is saturated |
| Let a remote witness attest alone | Rejected above |
| Require both: a local witness at most nine marks behind, and a remote one that attests | Chosen |

A copy then passes only within 800 ms of the last mark that any reachable witness received, and within 2 s of the local witness's stop.
The case still waits for the dead node if no remote witness attests, as in a deployment of one site.

Copies of a majority of the disks are the subject of [restarts.md](restarts.md).

## Proof instead of witnesses

The sections above describe the default until release 0.2.0. A tester showed that every copy of a stopped node lies in the blind interval, because the
witness can miss a whole later run. The requirement became: count only on proof, and still resume when one node is down and another restarts.

| Option | Outcome |
| --- | --- |
| Let an observation lapse when its witness is cut off | Closes the missed run, but not the copy from the moment of a cut. A closed connection does not prove a stop. |
| A running voter announces each later run to its witnesses first | A cut witness then blocks the restart, and the blind interval remains |
| An arbiter at another site | Exact, but absent in a deployment of one site. With several sites a failover gives the same availability. |
| Log the exclusion of an absent voter, as with Kafka's in-sync replicas | Chosen. It needs no timing, and accepts any disk on the restarted node. |

With three nodes, two cases exclude each other. Let A be silent. In the first, B restarts and resumes with C. In the second, C fails, and B resumes with A, which
was only cut off. If both are allowed, then B can write with A behind a cut, return on a copy, and resume with C. The first case was required, so the second
now waits for C. Three things keep that rare: followers report a voter that they still hear, silence must last 3 s, and the silence of a whole site must last 30 s.

Two restarted voters do not resume on an exclusion alone, because both disks can be copies from a time when the third was down. The global group does, because its
remaining voters are at two sites.

Without attestation, the 4.5 s before the admission of a global voter became a window in which the loss of another site stopped the group. The leader now
skips that delay if every other voter answers, since none of them can then hold an older ballot.
