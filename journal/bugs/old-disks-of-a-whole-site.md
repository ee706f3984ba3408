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
The eight running voters have the disks and messages of a power cut without that change, after which one node stays down. They must resume then ([f-3](f-3-one-global-voter-stays-down.md)).

| Attempt | Why it fails |
| --- | --- |
| Wait for the ninth voter | That is f-3: one dead node ends all leases after a power cut |
| Commit with six voters | With one site down, all six are needed, and they are the two sites whose disks are old |
| Commit at all three sites | No failover could be recorded while a site is down |
| Adopt the sites' copies of the directory | Already done. The third site has the change unless it was cut off |
