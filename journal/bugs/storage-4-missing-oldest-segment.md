# The only replica ran without its oldest log segment

- **Found by** a tester (a model), with `missing_oldest_segment_on_only_replica.py`.
- **Symptom.** The node served without acknowledged signals and logged nothing. After a checkpoint, it neither served nor exited.
- **Cause.** The oldest file that existed defined the start of the log. The check for a gap between the store and the log relied on the replica's vote, which was in the missing segment.
- **Fix.** `write-ahead-log.tail` holds the number of the oldest segment, and is written before any is deleted. A later first segment is corruption, like a missing last one: the only replica refuses to run, and any other is repaired from peers.
- **Rejected.** Dropping the condition on the vote. A learner can legitimately have such a gap, and a segment can hold every record of a group.
- **Tests.** `DiskFaultTest`: `refusesToStartOnlyReplicaWhoseFirstSegmentIsMissing` and `repairsLogWhoseFirstSegmentIsMissing`.
- **Cost.** Two syncs for each checkpoint, off the writer's thread. A data directory of an earlier release gets the file at its first start, which therefore cannot make this check.
- **Why it was missed.** The tests deleted the last segment or all of them. The simulator only flipped bits.
