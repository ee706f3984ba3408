# A step that had failed on two losing branches ran again

- **Found by** the simulator: seed 3009883 at commit c5f5a2ec, `SavedStepInvariant`.
- **Symptom.** A step failed for good under version 21. Version 22 lacked that, and made another attempt, which failed too. Version 30 had only the start of that attempt.
  It received both failures, and still dispatched a third attempt.
- **Cause.** A workflow keeps one lost outcome per step. Of two failures, the cache kept the first to arrive, and the row on disk the last. The failure of
  version 21 [must not end a later attempt](g-5-salvaged-failure-ends-running-attempt.md), so nothing was salvaged. A standby that had kept the other failure waited for the salvage, and its reconciliation never ended.
- **Fix.** The failure of the later version counts (`SalvageHandler.supersedesStep`). The row is written only if the cache takes the outcome, so they also agree on one of two results.
- **Test.** `RepeatedForkTest.failureOfAReplicatedAttemptIsSalvagedAlthoughAnEarlierBranchFailedToo`.
- **Cost.** None.
