# With `forward-writes`, the last site cannot describe a schedule (open)

- **Found by** an independent tester (a model), in the review of the fix of i-1.
- **Symptom.** With two sites down, the description of a schedule or batch gets `UNAVAILABLE`.
- **Cause.** It is relayed to the active site, because an SDK's update writes back what it has read.
- **Not fixed.** A fallback to the replica during an ordinary failover would revert acknowledged edits again, which is worse. It must apply only to a site without a lease.
- **Test.** `ForwardedReadCasesTest.lastSiteDescribesASchedule`, an expected failure.
