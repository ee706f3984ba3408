# The simulator expects a switch record for transitions that reverted disks had lost

- **Found by** simulator seed 5103336 on commit 659c22a4, as a failure of `RollbackReportInvariant`.
- **Symptom.** Central's record of a branch switch ended at transition 10:49, and the check expected 10:52.
- **Cause.** The check was wrong. Central's disks were copied at 19.987 s, it stored 10:50 to 10:52 by 20.110 s, and the copies replaced its disks at 20.163 s. So it switched from 10:49, and reported
  the other three as a stranded tail when they arrived again. The ledger kept 10:52 as central's tip.
- **Fix.** The ledger records which transitions a revert takes from a site, and when the site stores each again. A switch starts at the tip that the site had at that time, and its record must be as complete as before.
- **Test.** `InvariantMonitorTest.switchStartsAtTheTipThatRevertedDisksHold`. With this change alone, the same execution passes on 659c22a4.
