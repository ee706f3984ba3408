# Keeping clients out of the server's runs

Schedules and batch operations are runs whose memo holds the job. In 0.1.0 any run with a job's ID and memo was executed, and
a batch took its namespace from the memo. A writer of one namespace could so terminate the workflows of another.

| Option | Verdict |
| --- | --- |
| A marker in `RunStarted` that only the server sets | Not built. Jobs of 0.1.0 lack it, so unmarked runs would still have to be trusted. |
| Reserve the memo's field names | Not built. Memos arrive by many paths, and it does nothing for stored runs. |
| Reserve the ID prefix | Chosen. Continue-as-new, retries and upserts keep the ID, so two checks cover all paths: requests at the partition leader, which also sees relayed calls and those of jobs, and the targets of commands. |
| Confine a job to the namespace that stores it | Chosen as well. |

The first guess was that stored forgeries could be recognized. A client's identity or a completed workflow task does reveal one,
and such a run is no longer a job. But a client could copy every field of the server's start. Confinement makes that copy
harmless: it can do only what its author could ask of `StartBatchOperation`. A stored forgery can still appear in lists of
schedules, batches or activities until it is deleted, which is why termination and deletion stay allowed.
