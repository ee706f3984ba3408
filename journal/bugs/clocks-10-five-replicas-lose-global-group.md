# A site of five replicas waited for its global voters, and no command said so

- **Found by** a tester (a model), with `five_replicas_lose_global_group.py`.
- **Symptom.** Two of the only site's three global voters lost their disks. After a restart no start succeeded, and `namespace describe` named no node.
- **Cause.** The partitions were "catching up", which made the command ask only other sites for their waits.
- **Fix.** It also asks the local site, and so names the voters and `--accept-data-loss`.
- **Second fix.** The site still waited, because it had three global voters. The only site of a deployment now has as many as `replicas`, which are its metadata voters. An existing one adds them
  10 s apart, and returns to three in the same way when it learns of a second site. Five voters at every site were rejected: each lease renewal would need eight grants instead of five.
- **Tests.** `AwaitedNodeTest.siteWithFiveReplicasSurvivesTwoLostDisks` was expected to fail. `namesTheAwaitedGlobalVotersOfASiteWithFiveReplicas` now loses three disks, because two cause no wait. No earlier test had five replicas and two lost disks.
- **Cost.** Two more replicas of the directory.
