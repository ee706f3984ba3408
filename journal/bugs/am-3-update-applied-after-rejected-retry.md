# A stranded update ran after its retry was rejected

- **Found by:** an independent tester (a model), inputs
- **Symptom:** The client's last answer was the new site's rejection. The old site's copy was then re-injected, and passed the validator.
- **Cause:** A run forgets a rejection at its next workflow task, and the input index had no row for it.
- **Fix:** A rejection carries a call receipt for its chain and update ID. An update that was accepted before it is dropped, unless a client has sent it again.
- **Remains, as an expected failure in `RetryOutcomeTest`:** If the run has closed and a stranded signal reopens it, the dropped update is delivered with the run's other refused inputs.
- **Test:** `RetryOutcomeTest.strandedUpdateIsDroppedAfterTheRejectionOfItsRetry`
- **Cost:** One index row for each rejected update ID, and one index read for each re-injected update.
