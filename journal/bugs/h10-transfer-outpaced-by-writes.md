# H10: a state transfer never finished under a high write rate

- **Found by** a simulator test with a slow link (`journal/write-ahead-log.md`).
- **Symptom.** A replica stayed in its copy for as long as writes outpaced `resources.transfer-rate`.
- **Cause.** The cursor also copies the rows that are written ahead of it.
- **Fix.** A copy runs at no less than 1.5 times the write rate of its group, which the replica measures from the entries that it applies.
- **Test.** `CatchUpTest.finishesCopyWhileWritesOutpaceRateLimit`.
- **Cost.** The limit is exceeded under such a load. A link that cannot carry 2.5 times the writes still prevents the end.
- **Still open.** `SlowLinkCopyTest` shows that, and is expected to fail. To skip the rows that the member has from the log, the leader would need a snapshot from the
  start of the copy, which the design avoids. That was not built.
