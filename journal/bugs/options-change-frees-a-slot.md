# clients-7: a change of a running activity's options broke the concurrency limit

- **Found by** two independent testers (models), clients and reports.
- **Symptom.** Five attempts ran at once on a queue with a concurrency of 1.
- **Cause.** A slot was derived from the activity's current queue and key. A change of either looked like the end of one slot, which freed the permit, and the start of another, of which the ledger never learned.
- **Fix.** The fold keeps the queue and the priority under which the permit was granted until the attempt ends. The slot derives from those.
- **Options.** Ignoring a change of the key in the listener would leave the rows different from the state, and would not cover a change of the queue.
- **Test.** `ConcurrencyLimitTest.runningAttemptKeepsItsSlotWhenItsOptionsChange`.
- **Why the simulator missed it.** Its random runs have no concurrency limits. That is still so.
- **Cost.** One optional field of the state.
