# Restarts removed the lag windows of real failovers

**Found by** a tester, which was a model. One restart of a site with 128 partitions recorded 22 failovers from the site to itself.

**Cause.** A restarted partition needs a version that was issued after its own election ([restarts.md](../restarts.md)), so partitions that are elected at different times each cause a renewal.
Beyond the last 200 records, a namespace keeps 32 lag windows for each site, and the renewals counted among them. Ten such restarts removed the site's real failovers from `namespace describe`.

**Fix.** Renewals have their own 32 records. Their number is unchanged: a partition could wait a second to share a renewal, but that would delay every recovery.

**Test.** `FailoverEditorTest.lagWindowOutlastsTheRestartsOfItsSite`. Simulated sites have a few partitions, and never reach 200 records.

**Cost.** Up to 32 more records for each site in a namespace's record.
