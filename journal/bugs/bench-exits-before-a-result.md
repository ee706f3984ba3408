# The load generator could exit before it had reported a step

- **Found by** a run of `.ci/run` on overcommitted cores.
- **Symptom.** `LocalClusterIT.benchContinuesWithWorkflowsOfEarlierRun` counted one repeated step, and took 34 s. The step timeout is 30 s.
- **Cause,** from the code. A phase ends when its steps have been executed, and `ProtocolWorker.close` interrupted the calls that report them. The next run got the retry.
- **Fix.** `close` waits for those calls.
- **Test.** That test, which failed once. No test forces the race.
