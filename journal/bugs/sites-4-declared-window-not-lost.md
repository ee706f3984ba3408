# sites-4: a window that was lost with a declared site's disks reads as complete

- **Found by:** an independent tester (a model), sites.
- **Showed as:** after `declare-lost` and an empty start of the old active site, the reports lacked `INCOMPLETE`.
- **Cause:** the empty site registered before the declaration committed, so the failover record did not exist when its windows were marked.
- **Fix:** a site's record has the revision of its replacement. The commit marks the window if that follows the declaration.
- **Test:** `LastSiteTest.windowIsReportedAsLostIfItsSiteReturnsEmptyBeforeTheCommit`.
- **Cost:** none.
