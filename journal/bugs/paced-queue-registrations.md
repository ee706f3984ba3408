# A new build's queues took half a minute to register

- **Found by** an independent tester (a model) that read [the limit on changes of settings](guards-2-settings-burst-expires-lease.md), before any release had it.
- **Symptom.** With 20 builds of 40 queues, build 21 needed 32 s instead of under 1 s. Meanwhile a pinned workflow's activity ran on build 20, and a rollback to an earlier build got `RESOURCE_EXHAUSTED`.
- **Cause.** Each queue was one command, and each command is charged with the namespace's whole record of 100 KB. The operator's command waited behind them.
- **Fix.** A node has one registration per version in flight, which carries all of that version's pending queues. A queue that the leader skips, at a limit or because it runs 0.4.0, gets a command of its own.
- **Options.** Exempting registrations from the limit brings back the expired lease. Holding back every activity queue of the current version would delay activities that belong to other workers by 30 s.
- **Open.** Until its own poll is registered, about two commands, a pinned activity on a queue with another name still goes to the current version, as in 0.4.0.
- **Test.** `QueueRegistrationTest`.
- **Why the simulator missed it.** Its versioned workers have one queue.
- **Cost.** None.
