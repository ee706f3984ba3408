# sites-2: the old nodes of a replaced site take its identity back

- **Found by:** an independent tester (a model), sites.
- **Showed as:** a retired site's old machine started beside its replacement. The two incarnations replaced each other twice a second,
  and both wrote.
- **Cause:** `SiteEditor.registerSite` accepted any incarnation that differed from the current one.
- **Fix:** the site's record lists the replaced incarnations that were retired, or that ran on other nodes. Those cannot register, ask
  for no lease, and take no new incarnation. A site that is not registered calls no other site's partitions.
- **Not changed:** old copies of the disks can return to the same nodes of a site that was not retired. They cannot run beside their
  replacement, and their partitions catch up as after any restart.
- **Test:** `DirectoryCommandTest.retiredIncarnationCannotTakeItsSiteBack`.
- **Cost:** once a retired site has been replaced, copies of its old disks are useless; a backup still restores. Replacements from before the upgrade are not recorded.
