# A schedule started actions beside a workflow whose close had rolled back

- **Found by:** two testers' (models') records of requests
- **Symptom:** After a forced failover, runs of a schedule overlapped against its policy.
- **Cause:** The schedule's record of the close had replicated, and the close had not. The schedule never looked at that workflow again.
- **Fix:** Under each new failover version, a step reads the last 10 workflows, and applies the policy to those that are open again. A run
  that the old site had already started beside one of them continues, so that overlap remains. Preventing it needs a confirmed close, which
  would stop every schedule while replication lags.
- **Test:** `ScheduleScenarioTest.skipPolicyWaitsForAWorkflowWhoseCloseIsStranded`
- **Cost:** Up to 10 describe calls for each schedule after a failover.
