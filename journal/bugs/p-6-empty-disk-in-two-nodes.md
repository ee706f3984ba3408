# A site of two nodes waits for an operator after one disk is replaced (p-6, kept)

- **Found by** an independent tester (a model).
- **Cause.** An empty replica cannot know whether the group has left the other voter. With two voters, the leader commits the removal of the other alone. So the node that kept
  running can have been removed while it was paused, and the group can live on a third node. Electing it would be storage-1 again.
- **Not fixed.** Only a removal that the removed voter must acknowledge would exclude that, which changes how every group of two commits.
  The manual now says to pass `--accept-data-loss`, which loses nothing if the other node has kept its disk.
- **Test.** `AwaitedNodeTest.siteOfTwoNodesWaitsForAnOperatorIfOneDiskIsEmpty` asserts the wait and its end.
