# A partition of former nodes overrode a current replica

- **Found by** a model, as the remainder of `former-nodes-replace-an-isolated-site.md`. Shown in the simulator only.
- **Symptom.** The founders' disks were copied while a new node was a learner of a partition. New nodes replaced them and stopped. The founders ran on the copies, and restarted
  three times or more. When the current nodes returned, the founders' leader replicated to that learner, now a voter, and the current partition elected no leader.
- **Cause.** A replica obeys any sender with a higher term, and the second group's terms had overtaken the current one's.
- **Fix.** A Raft frame has the size of its sender's `past_metadata_voters`. If that is below the receiver's, a partition ignores a sender that is not its member, and the site
  metadata group ignores a former voter. A removed node keeps its number, whichever state it receives.
- **Tests.** `DuplicateSiteTest`: `currentNodesKeepTheirDataBesideCopiesThatListThem` and `currentNodesKeepTheirDataWhenRemovedNodesOnCopiesFindTheirLeader`.
- **Cost.** Two bytes per frame. After a node has first become a metadata voter, a new learner can ignore its leader until that node's next heartbeat.

The first version ignored removal notices too. Former members with a later site state than the current members then elected a second leader, as
`MemberChangeTest.formerMembersObeyTheRemovalNoticesOfNodesWithAnOutdatedSiteState` showed. Earlier releases send no number, but they share only the global group with this one.

| Rejected on paper | Reason |
| --- | --- |
| Ignore every former voter | One can join again and lead while the receiver is down. The receiver would never catch up |
| Ignore nodes that the site state lists as removed or dead | The receiver's state can be outdated, and only a metadata leader updates it |
| Compare the versions of the site state | The second group's version rises too, for example with each absent node |
| Ignore an unknown metadata leader in probes too | A healthy node could need a restart, and a restart of the former nodes ends the protection |

## What remains

- Former nodes that were only dead or drained learn the current number if they find the current metadata leader. Unless they are first told to delete their replicas, their
  partitions reach the current ones again. `currentNodesKeepTheirDataWhenDeadNodesOnCopiesFindTheirLeader`, expected to fail, shows a current node that halts.
- From the code: the numbers are equal if the site has had no new metadata voter since the copies. The second group's removal notices still reach a current replica that was its voter.
