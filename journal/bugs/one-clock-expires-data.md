# clocks-2: one wall clock that was ahead deleted runs, rollback records and tombstones

- **Found by** an independent tester (a model), clocks.
- **Symptom.** 15 s with a clock 31 days ahead deleted a run that had closed a minute earlier, at every site, and emptied `rollback list`.
- **Cause.** Each expiry compared a stored time with one reading of the leader's wall clock.
- **Fix.** All three use `WitnessedClock`: the lesser of the node's clock and that of another site. Without one, it is another node of the site. A node without peers has its own reading at the start of the process, plus the elapsed boot time.
- **Options.**

  | Option | Result |
  | --- | --- |
  | Accept a step after it has lasted for an hour | Only narrows the loss |
  | Store an expiry clock in each partition, which advances with the monotonic clock | Lags for good after a downtime, and needs a catch-up rule that is again a guess |
  | Witnesses in the same site only | They often share a time source |
  | A second clock, preferably at another site | Chosen |

- **Remainder.** A run that starts and closes on a clock that is behind has an old close time, and expired early by that error, until [the median clock](clocks-3-timers-wait-for-a-future-timestamp.md).
  A single node that starts with a wrong clock believes it.
- **Test.** `WrongClockRetentionTest`. Two existing cases advanced one site's clock to make data expire there, which was this bug.
  `RetentionCasesTest` now advances all clocks. `TombstoneCasesTest` gives that site a shorter tombstone retention, and asserts that only it has reclaimed.
- **Why the simulator missed it.** No invariant bounds the time of a deletion.
- **Cost.** One call per node and other site every 5 s. Nothing expires in a node's first second, or for 10 minutes if no peer answers. A single node whose clock is corrected forwards deletes late until its restart.
