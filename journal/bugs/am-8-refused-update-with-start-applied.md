# An update-with-start ran after its retry got "already started"

- **Found by:** an independent tester (a model), inputs
- **Symptom:** The run closed at the new site, and `REJECT_DUPLICATE` refused the retry. A stranded signal then reopened the run, which received the stranded update.
- **Cause:** `StrandedRequest` treated an update-with-start as a start, which a refusal makes lose. With `USE_EXISTING` it is also an update of an existing chain.
- **Fix:** It gets `UNAVAILABLE` while the run can be reopened, as an update does.
- **Not reproduced:** By reading, a retry between the close of the window and the re-injection of the signal is still refused. Only `NOT_FOUND` checks for pending inputs.
- **Test:** `RetryOutcomeTest.retryOfAnUpdateWithStartIsUnavailableWhileAStrandedSignalCanReopenTheRun`
- **Cost:** That refusal is delayed until the lag window closes, for up to 15 minutes after the failover.
