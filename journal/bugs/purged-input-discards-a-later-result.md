# A purged run's input discarded a later result, and its step ran again

- **Found by** the simulator: seed 4201491 of 7,000, at d31ec17b. `SavedStepInvariant` failed.
- **Symptom.** The new site stored a lost result, and dispatched its step three seconds later. It needs salvage by input, and a deleted earlier run of the workflow ID with the same input.
- **Cause.** `UsedResultScan` removes the results that the winning branch has used. For the purged transitions it asks their state, which knows only inputs. That state listed the input, so the result counted as used, although it was saved after the purge's boundary.
- **Fix.** The purged state counts only for a result that does not follow the boundary.
- **Test.** `SalvageByInputTest.resultIsUsedAlthoughAPurgedRunHadItsInput`. The seed passes on d31ec17b with this change.
- **A wrong guess.** I suspected the new wait for a losing tail, because the step had been postponed first. The result was gone before then.
- **Cost.** None.
