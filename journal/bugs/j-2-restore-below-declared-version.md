# A restore after a repeated declaration never served the namespace (j-2)

**Found by:** An independent tester (a model). After a restore of all sites, every site answered `UNAVAILABLE` for ever.

**Cause:** The newest directory was that of a site which had not seen the declarations. Each declaration adds the clock to the version, so the
last site's logs were above every version of the restored directory, and a site that stores a later version never writes.

**Rejected:** Taking the maximum of the version and the clock. Two declarations on one disk copy would collide whenever the version is ahead of the clock.

**Fix:** A partition with a log of its own site above the namespace's version, and no pending declaration, has the global leader raise the version's floor and fail over.
`VersionRaiser` did so only for namespaces of one site.

**Test:** `RestoreFoundingTest.restoredSiteCanHaveALaterVersionThanTheNewestDirectory`.
