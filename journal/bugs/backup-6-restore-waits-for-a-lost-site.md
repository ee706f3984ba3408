# A restore of all sites waited silently for a site without a backup (backup-6)

**Found by:** An independent tester (a model), backup and restore. No node became ready, and `retire-site` found no global leader.

**Cause:** The first election of the global group needs every site, and retirement is a command of that group.

**Decision:** The wait stays. A silent site can still have the old group, which two groups would then share voters with, or it can be
about to start with the newest backup of the namespaces. Founding without it after a timeout risks a fork or a loss.

**Change:** The waiting nodes log whom they wait for and what to do: start that site empty, on any machine, and retire it afterwards.
The manual has that step. The finder's script, which never starts the third site, still fails.

**Test:** `RestoreFoundingTest.restoreWaitsForASiteWithoutABackupWhichIsThenRetired` follows the procedure.
