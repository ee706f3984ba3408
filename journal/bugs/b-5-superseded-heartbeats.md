# Superseded heartbeat details stay on disk (open)

- **Found by** an independent tester (a model).
- **Symptom.** 10,000 heartbeats of 100 KB left 1.1 GiB in the store, for a history of 708 bytes.
- **Cause.** Each heartbeat is a transition, and transitions are purged only with their run.
- **Not fixed.** Freeing them means rewriting replicated transitions, which folds and snapshots read. A limit would fail long activities that Temporal runs.
- **Test.** `HeartbeatStorageScenarioTest`, expected to fail.
