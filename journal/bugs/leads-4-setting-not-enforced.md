# leads-4: multi-site durability is acknowledged before it is enforced

- **Found by:** an independent tester (a model), leads.
- **Showed as:** after `namespace update --durability multi-site` had returned, an isolated active site acknowledged writes that were lost.
- **Cause:** the command returned at the commit. The active site keeps its older directory until its lease ends.
- **Fix:** `SettingsEnforcer` delays the answer until every partition of the active site has passed a barrier at the new revision, or that
  site's older leases have ended. It also covers the multi-site activity types and the retention.
- **Tests:** the two `multiSiteDurability` cases of `DirectoryCommandTest`.
- **Cost:** such an update takes a further round trip, or up to 6 s if a partition of the active site does not answer.
