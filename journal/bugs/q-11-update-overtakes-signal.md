# A re-injected update overtook the signal before it (q-11)

**Found by:** An independent tester (a model), with the Go SDK. The update's validator ran before the coroutine that reads the signal, and rejected it.

**Cause:** Only signals waited for updates. An update joined the task of the signals before it, and SDKs order one task's inputs as they like.

**Fix:** The state has the position of the last re-injected signal or cancellation, and an update waits until a task has completed past it. A run in its start
delay is exempt, because only the update ends the delay.

**Failed attempt,** for a lead of the same tester: the signals of several lost runs can take one run past the history limit, and a task that does not close
the run then terminates it. Signals that waited for a task from three quarters of that limit broke the promise that re-injection ignores the limit
(`InputCasesTest.reinjectionIgnoresTheHistorySizeLimit`). `ReinjectionTest.signalsOfSeveralLostRunsDoNotTerminateTheRun` is an expected failure.

**Test:** `HeldInputScenarioTest.updateFollowsTheTaskOfTheSignalBeforeIt`.

**Cost:** One more workflow task. Without a worker, such an update is reported as `pending`.
