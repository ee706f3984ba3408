# Site metadata was created again without asking a node that had joined later

- **Found by** a model, in the simulator, while it tried to reproduce a lead from reading: that `DirectoryCopies` can adopt an older copy.
- **Symptom.** A node joined while another was down. The three metadata voters then lost their disks, and restarted with a configuration that did not list the added node. The groups were created from the
  state and the directory of the node that had been down. The added node, which had the newest of both, halted because its leader was outdated.
- **Cause.** `LostMetadataSurvey` asked only the members of the states that it had seen. The added node was looking for a leader at the creator all the time.
- **Fix.** The survey also asks each node that has contacted it, as an empty node does before it forms a site. A later state adds its members to the survey and to `DirectoryCopies`.
- **Test.** `LostPartitionTest.createsMetadataOfTheOnlySiteFromTheCopyOfAnAddedNode` failed before.
- **Wrong guess.** The lead was that a slow write of a newer copy overlaps the creation. With syncs of up to 4 s it does not, because the creation needs more syncs on the same disk.
- **Limit.** A node that no answering node has heard of, and that is silent, cannot be asked. It halts when it returns.
- **Why the simulator missed it.** Its random runs damage one disk per site. **Cost.** None.
