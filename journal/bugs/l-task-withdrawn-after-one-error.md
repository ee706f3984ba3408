# Lead: one unexpected error withdrew a task until the next change of leader

- **Found by** a model's reading of `MatchingHandlers`, and reproduced in the simulator with one failed read.
- **Symptom.** The workflow made no progress, although every later read would have worked.
- **Cause.** Any error other than overload or unavailability withdrew the task, as a quarantine does, and nothing offered it again.
- **Fix.** After such an error, the partition offers the namespace's tasks again in 10 s.
- **Test.** `TaskLoadFailureScenarioTest`.
- **Cost.** A workflow whose load always fails causes one scan of its partition's queues every 10 s.
