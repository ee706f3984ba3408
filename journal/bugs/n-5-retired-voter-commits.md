# A retired site counted for commits but not for elections (n-5)

- **Found by** an independent tester (a model). The fix of j-1 had caused it.
- **Symptom.** West was retired, started again, and acknowledged a new namespace together with east. East then started on a disk copy, and elected a global
  leader with central. The namespace was lost.
- **Cause.** An election omitted the voters of a retired site, although leaders count every voter that answers. The two quorums met only in the copy.
- **Fix.** An election omits them only if the candidate's log excludes them, which proves that no commit has counted them since. A group that excludes nobody
  (during an upgrade, or with trusted disks) still omits them, unless a remaining voter's disk is empty, damaged, started with `--restored` or contradicted by a
  witness. That is what 0.2.0 and trusted disks promise.
- **Test.** `GlobalElectionScopeTest.namespaceThatARetiredVoterAcknowledgedSurvivesOneDiskCopy`. Its four cases failed before.
- **Rejected.** Never counting a retired voter for commits. A leader learns of retirements from its directory, which can be outdated, and can update it only by a
  commit. It would then wait for ever although a rebuilt site gave it a majority.
- **Cost.** If a retired site runs again and stops together with the others, they wait for it, as for any site. Starting it with empty disks ends the wait.
