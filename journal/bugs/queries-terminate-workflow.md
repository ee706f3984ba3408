# Concurrent queries terminated a workflow

- **Found by** an independent tester (a model), clients.
- **Symptom.** Twelve queries with results of 400 KB each waited for the same workflow task. The run ended as terminated with `GrpcMessageTooLarge`.
- **Cause.** A task carries every waiting query, and its completion holds all results. The server took any oversized completion for one that every retry would repeat.
- **Fix.** The task's token says whether it carried queries. If so, the task fails instead, and its retry carries none. The queries then run as tasks of their own.
- **Not chosen.** One query for each task, as in Temporal: under replication lag each query of a Core worker would then wait 400 ms for its own speculative task.
- **Test.** `QueryTaskTest.oversizedCompletionTerminatesTheRunOnlyIfItsTaskCarriedNoQuery`. The tester's Python script passes.
- **Cost.** The failed task runs again, with its local activities.
