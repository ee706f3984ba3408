# f-3: one global voter that stayed down kept every site without a lease

- **Found by** an independent tester (a model), in the fix of storage-2.
- **Symptom.** After all nine nodes of three sites had stopped, eight returned. The global group elected no leader, and `describe` named no node.
- **Cause.** An election of restarted voters needed all of them, although the group assumes that only one site's disks are old at once.
- **Fix.** A ballot is also won if, without any one site, its voters still intersect every majority (`Ballot.coversEverySite`). Only voters that were admitted on
  their disks count, so a wiped site does not. They count 9.5 s after their start: the missing voter can be a candidate with a vote that one of them has forgotten,
  and its ballot must expire first. While partitions catch up, `describe` also names the nodes that the namespace's other sites wait for.
- **Tests.** `OldDiskTest`: `globalGroupResumesAfterAllNodesStopAndOneStaysDown` and `globalGroupWaitsIfOneSiteAndTheMissingVotersAreAMajority`.
  `AwaitedNodeTest.grantsLeasesAfterAllNodesStopAndOneStaysDown`.
- **Cost.** Four old disks at two sites, with a fifth voter down, can now lose a change of the directory.
- **What remains.** Leases and the directory return. If the missing node also holds partitions, a namespace that includes its site still waits for it: that node
  can have the only copy of a write, and its site the only copy of confirmed history, because the other sites have restarted too.
