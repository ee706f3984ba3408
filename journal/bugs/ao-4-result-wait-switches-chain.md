# A standby's wait for a result returned that of a later workflow

- **Found by:** an independent tester (a model), routing
- **Symptom:** With `forward-writes` and over 10 s of lag, a wait without a run ID returned the result of a workflow that had reused the ID since the wait began.
- **Cause:** The empty page for an unreplicated run had a constant token, so the next page resolved the current run again.
- **Fix:** The token is an ordinary `HistoryPageToken` with the run ID, whose format is that of earlier releases. No release had the constant one.
  The lookup at the active site is for the token's run too.
- **Test:** `ForwardedResultWaitTest`
- **Cost:** The frontend parses each history page token.
