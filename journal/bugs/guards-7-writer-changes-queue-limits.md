# guards-7: a writer removed an admin's task queue limits (fixed)

- **Found by** a model that called every method with every role.
- **Symptom.** `UpdateTaskQueueConfig` needed `writer` and left no audit record. `anabranch task-queue limit` makes the same change, and needed `admin`.
- **Cause.** `AccessRule` derives the role from the service and the name of a method.
- **Fix.** Both need `admin`, and are therefore audited, now with the queue's name. The other option, `writer` for both, lets any worker's key stop a queue.
- **Test.** `ClientAccessIT.administrationNeedsTheAdminRoleInTheRightScope`.
- **Cost.** A script that runs `temporal task-queue config set` needs an `admin` key.
- **Why it was missed.** The simulator and `check` run without credentials, and the test listed only some methods.
