# An auto-upgrade override passed to the next run

- **Found by:** an independent tester (a model), as a lead
- **Cause:** It was inherited like a pinned one. Temporal passes on only a pinned override.
- **Fix:** It ends with its run. Stored histories fold as before.
- **Test:** `VersioningTest.autoUpgradeOverrideEndsWithItsRun`
