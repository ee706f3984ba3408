# The result of a stranded activity got `NOT_FOUND`, although its branch won

- **Found by:** an independent tester (a model), clients
- **Symptom:** After a forced failover, an asynchronous completion was refused for good. The tail then arrived, and the activity waited for its whole timeout.
- **Cause:** Only clients' writes got `UNAVAILABLE` in an open lag window.
- **Fix:** So do the reports on an activity whose start this site lacks, while the tail can still win (`StrandedRequest.checkActivityReport`).
- **Test:** `LagWindowRefusalTest.resultOfAStrandedActivityIsRefusedOnlyOnceItsBranchHasLost`
- **Cost:** If the old site stays down, a worker retries such a result for up to its SDK's retry period, and holds the activity's slot meanwhile.
  An independent tester (a model) measured a Java worker whose slots all held such activities: it ran its next activity 59 s after the site's death, against about 20 s before.
  A Go worker was not delayed. The fix was kept, because the old behavior discarded results.
