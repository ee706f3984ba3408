# A dropped pause or unpause appears in no report

- **Found by:** a tester (a model), as control-14.
- **Showed as:** after `declare-lost`, a paused workflow ran, and `rollback dropped-inputs` was empty.
- **Cause:** `RolledBackInputs` derives the operations without an input receipt from their records, and did not know these two.
- **Fix:** it recognizes their entry in the request table, which transitions of 0.4.0 have too. A repetition with the same request ID ends the listing.
- **Options:** an input receipt would not cover stored transitions.
- **Test:** `PauseRollbackTest.operationThatADeclarationLostIsListedUntilItIsRepeated`.
- **Cost:** one more index row per pause.
- **Why the simulator missed it:** its workloads paused no workflow.
