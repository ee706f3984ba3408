# A version read `drained` before its last close was confirmed

- **Found by** an independent tester (a model), from the code.
- **Symptom.** The last pinned run closed while replication lagged, and the version read `drained`. An operator then stops its workers or deletes it, and a forced failover makes the run open again.
- **Cause.** The search read the active site's index, which includes unconfirmed closes.
- **Fix.** A leader that finds no run waits up to 2 s until its log of the namespace is confirmed, and otherwise reports the version as used.
  It remembers the version's change count, so later lag does not make a drained version read `draining`. Like a control operation, it does not wait if no standby can take over.
- **Option.** Waiting only for the closing transition needs its ID, which a new leader does not have.
- **Tests.** `DrainageTest.versionIsUsedUntilItsLastCloseIsConfirmed`, which failed before, and `versionStaysDrainedWhileOtherWritesAreUnconfirmed`.
- **Cost.** The first read after a close or a change of leader waits for a second site. Under a lag of over 2 s, it takes 2 s and reads `draining`. A leader of release 0.4.0 does not wait.
- **Why the simulator missed it.** No invariant reads the drainage.
