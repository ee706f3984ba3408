# The start of a batch during a failover halted a node

- **Found by** `check --scenario failover --seed 1 --outage 30s` on a busy machine, before any release had it.
- **Symptom.** The node that led the batch's partition halted with "the session is used off its loop".
- **Cause.** [The new cutoff](batch-cutoff-from-a-wrong-clock.md) asks every partition, and one refused because the site was no longer active.
  `thenComposeAsync` returns only a result to the loop. The failure went on in the network's thread, where the endpoint read the workflow.
  Earlier releases had the same path, but their call could not get that refusal.
- **Fix.** `WorkflowEndpoint` returns every handler's failure to the partition's loop. That also covers the description of a schedule.
  The other callers of remote partitions (jobs, ancestor checks, pending children) handle failures on the loop already.
- **Wrong guesses.** The check printed only `UNAVAILABLE: io exception`, which suggested the new close of connections. Two versions of the test passed without the fix:
  the batch's workflow must be cached, and the handover must last long enough for a start to wait in it.
- **Test.** `BatchStartHandoverTest`.
- **Why the simulator missed it.** Its random runs rarely repeat a batch's start within a handover.
- **Cost.** One more future per call.
