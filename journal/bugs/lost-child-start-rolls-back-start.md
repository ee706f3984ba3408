# A lost child start of an earlier tail rolled back an acknowledged start

- **Found by** the simulator (seed 7006207), in its first run with failbacks under lag, before the release.
- **Symptom.** East's tail has a child start, and loses to central, where the run closes. Central starts the workflow ID again, and that start is stranded. West becomes active,
  receives east's tail, and records the lost child. That transition rolls back central's start.
- **Cause.** [The rule for unknown workflows](write-to-an-unknown-workflow.md) exempted every decision that enqueues a message, as a repair of lost confirmed history.
  But each child start on a losing branch enqueues one, also if the child never started.
- **Fix.** The record of a lost child is exempt only if its version precedes a loss of confirmed history. Otherwise it waits, like a late signal.
- **Test.** `UnknownWorkflowTest.lostChildStartOfAnEarlierTailSparesTheStrandedStart`.
- **Cost.** After two failovers, that input stays pending until the second lag window closes.
