# clients-7: the wait for an accepted update got NOT_FOUND, and the update was then applied

- **Found by** an independent tester (a model), clients.
- **Symptom.** After a forced failover, the poll for the result of a stranded update failed for good. Re-injection then applied the update.
- **Cause.** Only writes had their refusals checked against the lag window. Between the tail's arrival and the re-injection, and after a re-injection into a later run, the named run also lacked the update.
- **Fix.** The poll gets `UNAVAILABLE` in an open lag window and while the update awaits re-injection. It follows the update to a later run of the chain.
- **Test.** `RepeatedUpdateTest.waitForAStrandedUpdateIsUnavailableUntilItHasItsResult`.
