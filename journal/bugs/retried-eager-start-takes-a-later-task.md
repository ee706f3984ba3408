# The retry of an eager start took a later workflow task

- **Found by** a tester (a model), from the code. Shown in the simulator, and not on real processes.
- **Symptom.** After a forced failover, the retry of an eager start got the run's waiting workflow task, with no cache eviction before it. A worker that had cached a losing branch could have continued from it, against promise 4.
- **Cause.** The handler took a decision with records for one that had started the run. The pipeline salvages steps before the handler, so a retry can have records too.
- **Fix.** A start gets a new task only if its decision has created the run. A retry still gets the running task that its first attempt started under the same failover version.
- **Test.** `RepeatedEagerStartTest`. Before the fix, its retries got that task, which `WinningBranchDispatchInvariant` reported as delivered twice.
- **Cost.** None.
- **Why the simulator and `check` missed it.** The simulator's random clients send no eager start, and the retry must arrive just before the reconciler's own decision.
