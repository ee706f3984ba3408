# A lost page kept a partition from replacing a dead node, and stops its replication

Found by a tester (a model) who attacked the fix of [storage-1](storage-1-zeroed-page-spreads.md). Both need a page that no running replica and no log has.

## The replacement: fixed

- **Symptom.** `node remove` of a dead follower never ended (`lost_page_blocks_replacement.py`).
- **Cause.** The leader repairs a page before it copies it, and waited for every member. The dead node is a member until that copy ends.
- **Fix.** The repairs for one chunk of a copy stop asking a silent peer after 3 s (`SilentPeers`), and the copy omits the page. Queries still wait, so none reports a loss early.
- **Cost.** If only the silent member has the page, its removal loses that page. The alternative left the whole partition on two replicas. A backup still waits until that member is removed.
- **Test.** `PageFaultTest.lostPagesAndADeadMemberDoNotStopItsReplacement`. The earlier test of a copy had no dead member.

## The replication: open

- **Symptom.** If no standby has the lost transitions, the partition ships no later entry of the namespace, and so cannot confirm the workflow's deletion either (`lost_page_stops_replication.py`).
- **Cause.** The origin log refers to transitions, which `SegmentReader` reads from the blocks, in order.
- **Not built.** Skipping the entry would make a standby's watermark claim a transition that it lacks. The better option is to pack only confirmed transitions, so that a page is never the last copy.
  That stops packing while both standbys are away, and its effect on the store needs a measurement.
- **Test.** `PageDamageTest.lostHistoryThatNoStandbyHasStopsNoOtherWorkflow`, expected to fail.
