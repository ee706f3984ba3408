# A message takes effect after its sender was told that it failed

- **Found by:** a tester (a model), in two forms.
- **Showed as:** after a cut link between two nodes, a target got a signal, and a child started, 1 s after the sender's failure event.
  After a failover, a cancellation that had found no run was repeated, and reached the child that its sender had started afterwards.
- **Cause:** the target stored only what it accepted. A delayed or repeated delivery of a failed message was decided anew.
- **Fix:** the target stores each failure that a sender awaits in its request table, under the message and the sender's run. The reply waits for its confirmation, like any other.
  A child start's conflict is stored in a second decision, once the other run is known to be no orphan.
- **Options:** a fence on the sender's leadership stops only the delayed delivery, and not the repetition after a failover.
- **Test:** `FailedMessageTest`.
- **Cost:** a failed message writes a transition at its target, and its reply takes one more round trip. A workflow ID without a run keeps these for 24 hours after the last one.
  Nothing is stored where that would roll back a stranded start. A failure there is final anyway, or follows `--unknown-workflow-timeout`.
- **Why the simulator missed it:** no invariant compared a sender's failure with its target's history.
