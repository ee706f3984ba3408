# K18: a history read showed events that later changed

- **Found by** a model that compared the manual with the brief.
- **Symptom.** While a sticky worker ran a task that only carried an update or a query, every reader saw its Scheduled and Started events. After a rejection they were gone.
- **Cause.** A Go or Java worker that has evicted the run needs those events, and its read looks like any other.
- **Fix.** A read shows only stored events. Such a worker now fails the task. The server discards it without an event, and repeats it on the normal queue with the
  full history. Workers on Temporal's Core library keep the events of the task, and are unaffected. The simulator's invariants no longer exempt these events.
- **The second kind.** A run whose start has lost reads as terminated. If its branch won after a further failover, that event changed without a report. The
  switch's rollback record now lists it, and the checker no longer exempts it. Such a switch reads the run rows of its workflow ID.
- **Rejected.** Storing the events on a read puts rejected updates into the history, and SDKs replay such a task as a heartbeat (clients-1).
- **Test.** `SpeculativeTaskHistoryTest`, `RevivedRunTest`, and `EvictedRunUpdateIT` with Go, Java and Python workers.
- **Cost.** After an eviction, an update costs a Go or Java worker a second replay and a logged failure.
