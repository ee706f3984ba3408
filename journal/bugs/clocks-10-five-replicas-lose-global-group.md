# A site of five replicas waited for its global voters, and no command said so

- **Found by** a tester (a model), with `five_replicas_lose_global_group.py`.
- **Symptom.** Two of the only site's three global voters lost their disks. After a restart no start succeeded, and `namespace describe` named no node.
- **Cause.** The partitions were "catching up", which made the command ask only other sites for their waits.
- **Fix.** It also asks the local site, and so names the voters and `--accept-data-loss`.
- **Open.** The site still waits, because it has at most three global voters. As many voters as `replicas` would remove that for one site, but changes the quorums when a second site joins.
- **Tests.** `AwaitedNodeTest`: `namesTheAwaitedGlobalVotersOfASiteWithFiveReplicas`, and `siteWithFiveReplicasSurvivesTwoLostDisks`, which is expected to fail. No earlier test had five replicas and two lost disks.
