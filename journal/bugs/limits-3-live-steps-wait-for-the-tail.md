# Live steps waited for the whole stranded tail of their partition

- **Found by** an independent tester (a model), on 3 x 10 machines. It is the cause of the 10 to 20 s that the run on 3 x 30 had not explained.
- **Symptom.** A site returned with 640,000 stranded events. Of 211,788 live signals to workflows with a stranded signal, 17,867 had their step after over 5 s, the last after 88 s.
  Admission refused half of the live signals for 40 s.
- **Cause.** After a re-injected signal, every activity of the run was postponed until the source had sent the partition's whole log, in case that held its result. Pacing made the wait longer.
  Each waiting activity also wrote a transition per postponement, which no budget counted. The pacer did not know how close admission was to refusing, and had a fixed minimum rate.
- **Fix.** The source sends an index of its tail's outcomes first. An activity that is not in it is dispatched. For one that is, the site fetches that workflow's inputs and outcomes ahead of the log.
  Background work slows down while re-injected tasks or live calls wait over 30 ms. [live-steps-in-a-rollback.md](../live-steps-in-a-rollback.md) has the options and the measurements.
- **Test.** `PartialTailTest`: without the fix, its activities are not dispatched within a poll's minute. `PacingBudgetTest.backlogYieldsWhileLiveCallsAreDelayedButNotForever`. `check --scenario stranded-storm` measures it.
- **Cost.** Two new calls between sites, which earlier releases answer with `UNIMPLEMENTED`; the wait is then as before. The source reads its tail twice. The index takes 8 bytes per outcome, and at most 2 MiB per partition.
  No stored format changes.
- **Why it was missed.** `stranded-storm` had its live traffic in other namespaces. A tail of the simulator's random runs fits in one or two segments, and no invariant bounds a latency.
- **Afterwards.** Live calls were still [refused](reinjection-queues-ahead-of-live-tasks.md).
