# a-5: a learner refused to start with `replicas: 1`

- **Found by** an independent tester (a model).
- **Symptom.** A node that was killed while it caught up on a partition that it had held before asked for a backup at each start.
- **Cause.** Its partial log named one voter, and its vote floor from the earlier drop lay beyond that log. That looked like an only replica with lost entries.
- **Fix.** Lost entries stop the start only if the replica last voted for itself, as an only voter has.
- **Test.** `DiskFaultTest.startsFormerOnlyReplicaThatStoppedWhileItCaughtUpAsLearner`.
- **Cost.** None.
