# Frequent changes of a namespace's settings prevented its automatic failover

- **Found by** the simulator: seeds 4100501, 4102113, 4103960 and 4104492 of 6,000, at 208af0e3.
- **Symptom.** The active site kept its lease, and some partitions waited for a lost node. No failover followed in 90 s, although both standbys were complete.
- **Cause.** The coordinator discarded its probe if the namespace's record had changed meanwhile. The probe of a leaderless partition lasts 2 s, and the workload changed a queue's limits more often, as an autoscaler can.
- **Fix.** It ignores changes of the settings, and checks the failover's conditions and its target on the current record. The failover after a lapsed lease had the same comparison, with a shorter probe.
- **Test.** `AwaitedNodeTest.failsOverWhileTheSettingsKeepChanging`. The four seeds pass on 208af0e3 with this change.
- **A wrong first test.** It changed the retention, and passed without the fix: those calls hardly proceed while partitions of the active site have no leader.
- **Not changed.** `StandbyRecovery` also starts again after any change of the record. It keeps what it has stored, so only changes that are faster than one exchange with the other sites delay it. That was read, not run.
- **Cost.** None.
