# guards-2: a burst of task queue settings expired the site's lease (fixed)

- **Found by** a model that sent 10,000 concurrent `UpdateTaskQueueConfig` calls for a namespace with 227 KB of settings.
- **Symptom.** The active site's lease expired, and an unrelated namespace accepted no start for 15 to 35 s.
- **Cause.** These calls passed no admission. Each rewrote the namespace's whole record on the control loop, and sent it to every voter and back to its caller, over the connections
  of lease renewals. Worker deployments and namespace updates had the same path, and reads of deployments the same loop.
- **Fix.** `ClientCommandQueue` lets a node send 16 commands for clients at once, and 4 of one kind and namespace. The others wait within 1 MiB, or get `RESOURCE_EXHAUSTED`.
  `RecordPacer` limits the rewritten records to 256 KiB per second at the global leader, whatever the number of nodes. Failovers and the nodes' own commands pass neither.
- **Options.** A bound per node alone grows with the nodes, and one in flight still fills a thin link. A queue at the leader would apply commands long after their callers have
  given up. Another connection for commands does not help, because grants and Raft entries carry the record too. A row per queue would make a change cheap, and changes the format.
- **Test.** `SettingsBurstTest`, on links of 20 Mbit/s. Without the fix the lease ends.
- **Cost.** A namespace with the largest settings can change them about once per second. One call can set 1,000 weights. A record of 2 KB can change 128 times per second.
- **Why it was missed.** The simulator's random runs change small settings, one at a time.
