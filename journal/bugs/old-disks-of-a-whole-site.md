# What old disks of a whole site can lose (K4, K5, K8)

A model collected these three from the manual and the journal. None had a test.

## An acknowledged control operation rolls back (K4): not a bug

The manual lists "the return of a whole site on old disks" among the causes of a *listed* dropped operation. Commit 51d622d6 added that for operations that were never acknowledged, which the global group
then cannot tell from acknowledged ones. `ControlOperationInvariant` has always required every acknowledged one to stand. `OldDisksTest.acknowledgedTerminationSurvives` reverts either of the two sites that have a
termination, while the other is down and the third lags or is detached. No site becomes writable until the other returns, and the run stays terminated.

## A history gets shorter (K5): not reproduced

[K2's entry](k2-shown-tail.md) inferred this from the code, for an active site on undetected copies while the source of a tail is silent. I built that case in seven variants, with one and three nodes per site.
None served the shorter history:

| The source of the tail | Result |
| --- | --- |
| Has a lease again when it fails | It cannot be detached while the third site lacks its tail, so the restarted site waits |
| Has no lease, and fails with the revert | Its global voters have rejoined, and the global group waits for them |
| Has no lease, and fails 30 s earlier | The copy is detected, the namespace moves, and the site refuses reads (`activeSiteServesNoShorterHistoryWhileTheSourceOfATailIsDown`) |
| Has no control traffic | It hands over no tail |

That is no proof. If the case exists, it has no fix while the third site is down during the handover: only the source and the reverted disks then know of the tail. The site's disks and messages are those of a plain restart
before the handover, after which it must serve although an earlier active site is dead.

## A change of a namespace is lost (K8): open, and no fix is possible

Five of nine global voters commit a change. Four of them, at two sites, return on old disks, and the fifth stays down. `OldDiskTest.globalGroupWaitsIfOldDisksAtTwoSitesAndTheMissingVoterAreAMajority` shows the loss, and is expected to fail.

The proof has two premises. Five voters can change a namespace, so that a failover works with one site and one more node down. And the group resumes unattended after all voters have stopped and one stays down
([f-3](f-3-one-global-voter-stays-down.md)). Let W be the three voters of west and one of central, and M another of central. Take two executions that are equal until time 0:

1. At time 0, all nine lose power. Later all but M start on their own disks.
2. At time 0, the disks of W are copied, and the four voters outside W and M lose power. W and M commit and acknowledge a change, and lose power. At the same later time, all but M start, and W does so on the copies.

Each of the eight has the same disk in both: its state at time 0. Their clocks are the same, and they exchange the same messages while M is silent. So they act alike. By the second premise they resume in the first execution,
and therefore in the second, without the change. No other protocol helps: whichever voters can commit while a site is down, put all but one of them in W. A larger quorum only raises the number of old disks from four to five.
A third model checked this, also for a quorum that spans all three sites while they are up. The switch to the smaller quorum is then the change that W forgets.

| Attempt | Why it fails |
| --- | --- |
| Wait for the ninth voter | That is f-3: one dead node ends all leases after a power cut |
| Commit with six voters | With one site down, all six are needed, and they are the two sites whose disks are old |
| Commit at all three sites | No failover could be recorded while a site is down |
| Adopt the sites' copies of the directory | Already done. The third site has the change unless it was cut off |
