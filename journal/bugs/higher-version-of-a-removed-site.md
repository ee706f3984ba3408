# A backup with a higher version of a removed site stopped a namespace

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** West made two declarations. All sites were then restored from an older backup, west left the namespace, and central was restored from a backup with west's versions.
  No partition was writable, also after a forced failover.
- **Cause.** Each declaration adds the wall clock to the version, so the restore's version was lower. `VersionRaiser` raised it only at the writer of the stored version, or at the only site.
- **Fix.** Any site raises it once the writer has left the namespace or is retired.
- **Test.** `HigherBackupVersionTest`. The case with two declarations failed before. A first test failed for another reason, as its control showed.
- **Cost.** The renewal pauses writes like a forced failover.
- **Review.** An independent tester (a model) confirmed that the test fails without the fix. The first expected failure had failed because of its tombstone retention of 30 s.
  With that retention and the higher version, a signal at the active site still times out in the simulator. That is not diagnosed.
