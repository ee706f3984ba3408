# storage-2 and K1: witnesses attested a disk copy

- **Found by** an independent tester (a model), storage. K1 came from `check --scenario node-faults`, fault `LOST_MAJORITY_DISK`, seed 1.
- **Symptom.** A node returned on a copy of its disk while the only other replica with some writes was down, and the site resumed without them.
- **Cause.** A witness attested the last run that it had seen end. It could not exclude a later run, nor 800 ms of writes after its own stop.
- **Fix.** By default no witness attests. A leader instead logs the exclusion of an absent voter (`VoterExclusion`), which proves that a running voter has
  every committed entry. Without a proof the group waits, the log and `namespace describe` name the node, and the namespace fails over, also if only some
  partitions wait. `membership.trust-restarted-disks` restores attestation. `journal/old-disks.md` has the options.
- **Tests.** `OldDiskTest`: `refusesCopyFromTheMomentAtWhichOnlyWitnessLeft`, `refusesCopyOfStoppedNodeThatRanAgainWithoutItsWitness`, `refusesCopyOfStoppedSite`
  and `refusesTwoCopiesFromWhileTheThirdNodeWasDown`. `AwaitedNodeTest` covers the report and the failover. The simulator and the check now copy disks
  at any moment.
- **Failed attempt.** Long waits exposed two candidates that answered each other's pre-votes without pause. Each now repeats its request once per tick.
  A returned node also became ready while it was still suspended, if another disk was slow (`survivesAnotherFailureOnceReturnedNodeHasRecovered`).
- **Cost.** A power cut that one node does not survive needs another site or an operator. An excluded voter that returns cannot replace one that failed
  meanwhile, even if it never restarted, which plain Raft allows. The same holds for a site in the global group.
