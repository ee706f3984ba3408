# A site that forwards writes described a replaced run as current

- **Cause:** It used its replica if the active site did not answer within 2 s, or if it had no lease.
- **Fix:** Both cases are `UNAVAILABLE`. A run ID or `xdc-redirection: false` still reads the replica.
- **Cost:** With `forward-writes`, the last surviving site describes a workflow only in those two ways.
- **Test:** `ForwardedReadCasesTest.replacedRunIsNotDescribedWhileTheActiveSiteIsUnreachable`
