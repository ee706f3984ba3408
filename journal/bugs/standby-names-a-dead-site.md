# A standby without a lease names a site that is no longer active

- **Found by:** an independent tester (a model), as a lead.
- **Showed as:** with two sites dead, the last standby answered writes with `NamespaceNotActive`, which SDKs do not retry, and named a dead site. The guarantees say `UNAVAILABLE`.
- **Cause:** the refusal came from the site's copy of the directory, however old that was.
- **Fix:** a site of the namespace that has no lease answers `UNAVAILABLE`. Relaying is unchanged.
- **Test:** `InactiveSiteCasesTest.standbyWithoutALeaseNamesNoActiveSite`, which fails without the fix.
- **Cost:** an isolated standby no longer names the active site, even if its copy is right.
