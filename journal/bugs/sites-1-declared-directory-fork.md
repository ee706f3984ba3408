# sites-1: the directory forks after `declare-lost`

- **Found by:** an independent tester (a model), sites.
- **Showed as:** a namespace that was created just before two sites lost their disks became unwritable. Creating it again halted nodes.
- **Cause:** a site's copy of the directory also arrives with its lease, so it can be ahead of its replicas of the global group. The group
  resumed from those replicas and issued the same revisions again. Two live records with one name then threw in `DirectorySnapshot`.
- **Fix:** before a global leader serves, `DirectoryRecovery` adopts its node's copy if that is newer. After an election that can have lost
  entries it also reads every site's copy. Of two live records with one name, the later wins.
- **Tests:** `LastSiteTest.globalGroupAdoptsWhatOnlyTheSurvivorsCopyOfTheDirectoryHas`, `DirectorySnapshotTest`.
- **Second fix:** the site with the newest copy could fail between that election and the read. The leader now waits for a silent site if the voters of the
  other empty or silent sites are a majority (`DirectoryCommandTest.globalGroupWaitsForTheOnlyCopyOfARevision`). Waiting for every site would
  block each restart of two sites while the third is down.
- **Cost:** in that case no site has a lease until the silent one starts, if need be empty. Otherwise the leader waits up to 2 s for it.
