# H10: a state transfer never finished under a high write rate

- **Found by** a simulator test with a slow link (`journal/write-ahead-log.md`).
- **Symptom.** A replica stayed in its copy for as long as writes outpaced `resources.transfer-rate`.
- **Cause.** The cursor also copies the rows that are written ahead of it.
- **Fix.** A copy runs at no less than 1.5 times the write rate of its group, which the replica measures from the entries that it applies.
- **Test.** `CatchUpTest.finishesCopyWhileWritesOutpaceRateLimit`.
- **Cost.** The limit is exceeded under such a load.
- **Second fix.** A link that could not carry 2.5 times the writes still prevented the end. Every row that the member has ahead of its cursor has come from the log, and is exact.
  A copy that is behind now sends their keys with its request, for up to 16 MiB of rows, and the leader omits them. That needs no snapshot, and the keys use the link's other direction.
  `SlowLinkCopyTest.finishesCopyWhileWritesOutpaceTheLink` was expected to fail before.
- **Remaining.** A chunk of 1 MiB advances the cursor by at most 17 MiB, so the link needs spare capacity of about a sixteenth of the writes, and more for very small rows.
