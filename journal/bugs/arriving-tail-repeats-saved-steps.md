# An arriving tail made the active site repeat that tail's own steps

- **Found by** an independent tester (a model), on real processes. Release 0.4.0 has it too. Another tester suggested the case of two logs.
- **Symptom.** A dead site returned with the saved steps of 100 workflows that nobody had written to since. The active site ran 776 of the 1,000 steps again.
  With one attempt per activity, 51 workflows whose result the client had read ended as failed, by a timeout.
- **Cause.** A tail that extends the winning branch is applied one transition at a time, and each intermediate state was live. Its task was dispatched or its overdue timeout fired, which forked the workflow and rolled back the rest.
  The activities then did not wait for their outcomes either, because only a run with a salvaged step or a re-injected input consulted the index.
- **Fix.** `WorkflowTransaction.awaitsOwnTail` holds while the old site has a later transition of the workflow, or has not said so yet. Task starts, deadlines and messages wait for it. `TailBarrier` takes the task out of its queue meanwhile.
  A signal still forks the workflow at once, and [other calls did too](arriving-tail-forked-without-an-input.md). So every workflow with a part of an arriving tail now consults the index.
- **Two gaps of the first fix,** which a further tester (a model) found. A live signal ended the wait, and the overdue timeout then failed 10 of 10 completed workflows. Deadlines now also wait while the tail can have the outcome of an attempt that the old site started, or whose timeout is due.
  And a new leader waited 30 s for an old site that had died again. It no longer does once that site is detached.
- **Two logs.** A site that restarts under lag takes its namespace over from itself, and its tail then spans two versions. The end of the first looked like the end of the tail, and its index lacked the later outcomes. Both questions now go to every log of the tail.
- **Its own connections.** The index and the fetch shared the tail's connections, and timed out behind it on a thin link. They now use those of requests.
- **Test.** `WinningTailTest`. Its cases fail without their fixes, except `taskOfAWinningTailIsDispatchedOnceNothingMoreCanArrive`, which bounds the wait. The tester's script passes in both variants.
- **Cost.** A task of a winning tail waits for one call to the old site and at least 100 ms, and a deadline for 1 s. If the old site dies again, they wait 30 s from its last entry, or from a change of leader before its detachment.
  After that the workflow continues from the part that has arrived, as after any failover. With an old site of 0.4.0, they wait for the partition's whole tail.
- **Not examined.** Whether fetched inputs stay pending at a site that becomes a standby, if the old site is then retired.
- **Why it was missed.** `stranded-storm` and the earlier cases fork every workflow before its tail arrives. A tail of the random runs arrives in one or two segments, so they still have no invariant for this.
