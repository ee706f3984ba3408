# Former nodes replaced a site that had no lease

- **Found by** a model, as the remainder of `former-nodes-register-as-their-site.md`. Shown in the simulator.
- **Symptom.** Other nodes had replaced east's founders, and were then isolated or down. The founders returned on copies or empty disks, registered as east, and acknowledged
  writes for a namespace of east alone, without its history. If the other sites had restarted since, copies needed no registration at all.
- **Cause.** Only a lease showed that the site lived on. And only the voters' memory of its renewal count showed that disks were copies.
- **Fix.** The directory records each site's metadata voters, its last 32 former ones, and the renewal count at the last change (`MetadataVoterRecords`). Disks below that count take
  a new incarnation. Former voters register only if most recorded voters have joined them, the site is retired, or they were started from a backup.
- **Tests.** `DuplicateSiteTest`: `formerNodesServeNothingWhileTheSiteIsIsolated`, `formerNodesOnCopiesServeNothingAfterTheOtherSitesHaveRestarted` and
  `formerNodesReplaceALostSiteOnceItIsRetired` failed before. `formerNodesResumeUnattendedTogetherWithTheCurrentOnes` shows that the whole site needs no operator.
- **Cost.** A lost site that starts again only on nodes that it had left waits for `retire-site`. Each change of a site's metadata voters takes one directory revision. The record needs format version 3.

## Current nodes deleted their replicas

- **Symptom.** When the current nodes started again, they found the founders' metadata leader before they had elected their own. It told them to delete their replicas.
  With one site too, this destroyed the only copy of all writes since the disk copies.
- **Cause.** Both groups have the same founding ID, and a node obeyed any leader with it.
- **Fix.** The site state lists the metadata voters, and all nodes that have been one. A leader that has never had most of a node's voters is outdated, and ignores that node's heartbeat.
  It halts if it has no lease. Otherwise it can have acknowledged writes, so the node halts, and an operator chooses between the two sets of disks.
- **Tests.** `DuplicateSiteTest.currentNodesKeepTheirDataWhenTheyStartBesideFormerNodes` and `ReturningNodeTest.currentNodesHaltWithTheirDataWhenTheyReachFoundersOnDiskCopies`.
  Both failed before.

## Mistakes in the first fix

An independent tester (a model) showed both on real processes.

- **The refused leader registered when the current nodes returned,** and the directory then refused those for good. Their leader announced itself to the former nodes, which followed it and
  reported its live nodes as their own. In the simulator their partitions also served under its lease. The registration now lists only nodes whose heartbeats the registering leader
  has received. And a node that has followed a metadata leader, but has never had a lease, ignores the announcements of a leader that its site state does not list. If such a node is cut
  off while all nodes that it knows are replaced, it needs a restart. `formerLeaderDoesNotRegisterWithTheNodesOfTheCurrentOne` failed before.
- **A leftover `--restore-from` exempted disk copies.** The exemption now covers only the first incarnation of a site that was founded from a backup, until its first lease.
  See `formerNodesOnCopiesServeNothingWithTheBackupOfAnEarlierRestore` and `backupRestoresALostSiteOnFormerNodes`.
  It follows from the stored site state, so a restart without the option keeps it: `restoreOnFormerNodesContinuesAfterARestartWithoutTheOption`.

## What remains

- With one site, or if the site had no lease from its move until the return, nothing outside the former nodes knows of the move. No fix is possible; see `former-members-on-disk-copies.md`.
- Refused nodes still elect partition leaders; see `former-nodes-override-a-replica.md`. Holding elections back until the site is registered was
  rejected on paper: an isolated site needs leaders for `backup create` and `declare-lost`.
- From the code: a former node can still find the current metadata leader by asking a node that it knows. Its partitions can then serve until it is told to delete them.
