# One start on disk copies got a site's current disks refused

- **Found by** an independent tester (a model), storage and backup. Shown on real processes and in the simulator.
- **Symptom.** All of east's nodes had been replaced, one at a time. East then started once on copies of the new nodes' disks. Its current disks never got a lease again, and their log said to empty them,
  although only they had the latest history of a namespace of east alone.
- **Cause.** The directory refuses a replaced incarnation for good if it ran on other nodes than its successor. It compared `SiteRecord.node_names`, which lists the nodes at the registration, and so the founders.
- **Sibling.** A restore on the founders counted as one on the same nodes. The replaced nodes could then return and take the lease from it.
- **Fix.** The comparison uses the recorded metadata voters, which follow each replacement.
- **Test.** `CurrentDiskReturnTest`. The case with three replaced nodes and the sibling failed before.
- **Cost.** After a restore on nodes that the site had left, the disks of its last nodes are refused, as after any restore on other nodes.
- **Remaining.** From the code: voters are recorded only under format version 3. A site that registers, replaces all its nodes and starts on copies, all during an upgrade, still has the bug.
