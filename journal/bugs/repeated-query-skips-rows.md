# A query that ran again after a repair of pages skipped or repeated its work

- **Found by** a tester (a model), as a lead from the code of `OrphanRecovery`. A review of the other queries that read pages found three more.
- **Cause.** A session runs a query again after a repair, and these queries changed their objects' fields while they read.

| Query | Effect of one corrupt page |
| --- | --- |
| `PurgedInputScan` | It counted as complete, so a rollback record lacked inputs |
| `OrphanRecovery` | That pass skipped the signals of up to 128 transitions |
| `StepRetries` | It counted steps twice |
| `LegacyStepScan` | It listed steps twice, and reached its size limit too early |

- **Fix.** Each starts from a clean state, or advances its position only past what it has finished. `LeaderSession.read` states the rule.
- **Rejected.** Waiting for the repair inside the read, which would remove the rule. It would block a read thread for as long as a peer is away.
- **Test.** `PurgedInputScanTest`. The other three have no test. A scenario with a corrupt page in an orphan's recovery also passed without the fix, probably because a later pass recovered the skipped signals.
- **Why it was missed.** The random simulator rarely had a corrupt page, and its tails are short.
