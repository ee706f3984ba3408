# A wait for a result failed at a forwarding standby that lagged by over 10 s

- **Found by:** an independent tester (a model), as a lead
- **Cause:** The site answered `UNAVAILABLE` after 10 s, when a Core client no longer retries.
- **Fix:** A long poll gets an empty page with a token instead, which SDKs follow without a limit.
- **Test:** `ForwardedReadCasesTest.waitForAResultOutlastsTheLagWithoutAnError`
- **Cost:** During an upgrade, a node of an earlier release refuses that token.
