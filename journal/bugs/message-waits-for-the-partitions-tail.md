# A message between workflows waited for the whole stranded tail of its partition

- **Found by** reading the code (a model), during the fix of [limits-3](limits-3-live-steps-wait-for-the-tail.md).
- **Symptom.** After a failed site returned, a child start, signal or result waited until the partition's tail had ended, which takes a minute in the brief's rollback.
  It needed a sender or a target with a stranded transition and no later write.
- **Cause.** A write would roll back the rest of that workflow's tail, and the active site could not tell whether there was a rest.
- **Fix.** `TailEnds` asks the old site where the workflow's own tail ends, and the message waits only for that transition.
  A stranded message now leaves while most tails are still to arrive, and would roll back those of its targets. So it also waits for its target's own tail, even if that has not begun. A live message does not.
- **Test.** `PartialTailTest.strandedMessageLeavesOnceItsSenderHasItsOwnTail` and `liveMessageWaitsOnlyForATailThatItsTargetHasBegun` fail without the fix. The two `strandedMessageRollsBackNoLaterTail` cases guard against sending too early.
- **Cost.** One call to the old site for each such sender and target, and then the outbox's next scan, after 2 s. Two new fields of peer messages; no stored format changes. An old site of 0.4.0 cannot answer, and the wait is then as before.
  A partition remembers 16,384 answers. A workflow whose own tail ends with the partition's still waits that long.
- **Why it was missed.** As for limits-3: a tail of the random runs fits in one or two segments, and `stranded-storm` has no messages.
