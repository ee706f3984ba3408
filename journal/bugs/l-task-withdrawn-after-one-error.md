# Lead: one unexpected error withdrew a task until the next change of leader

- **Found by** a model's reading of `MatchingHandlers`, and reproduced in the simulator with reads that fail for one second.
- **Symptom.** The workflow made no progress, although every later read would have worked.
- **Cause.** Any error other than overload or unavailability withdrew the task, as a quarantine does, and nothing offered it again.
- **Fix.** After such an error, the partition offers the namespace's tasks again in 10 s.
- **Test.** `TaskLoadFailureScenarioTest`.
- **Failed attempt.** The first test failed a single read, and passed without the fix: a second offer of the task was still queued.
- **Cost.** A workflow whose load always fails causes one scan of its partition's queues every 10 s.
