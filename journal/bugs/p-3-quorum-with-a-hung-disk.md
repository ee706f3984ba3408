# A partition that needed a hung disk caused no failover (p-3)

- **Found by** an independent tester (a model).
- **Symptom.** One node was dead and another's disk hung. Their common partitions accepted no write, and the namespace stayed at the site.
- **Cause.** The hung node answered heartbeats from memory, so each partition kept a leader, and only a missing leader starts a failover.
- **Fix.** A leader whose commits take over 6 s is not reported, like one on a blocked loop (`CommitStallDetector`).
- **Test.** `AwaitedNodeTest.failsOverIfSomePartitionsNeedAHungDisk`. Both cases failed before.
- **Failed attempt.** Counting only the time without any commit. A disk that syncs every 15 s reset that, and the namespace stayed.
- **Rejected.** Stepping down: the same voters elect a leader again.
- **Remaining.** `describe` does not name the hung node.
