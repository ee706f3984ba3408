# Retention, or a request for another run, rolls back an acknowledged start

- **Found by:** a tester (a model), as control-3, control-6 and control-11. The outbox was a lead of that tester, and the child's result was recorded in `../confirmed-replies.md`.
- **Showed as:** a workflow ID was reused, and the later start was stranded. The new site then expired the earlier run, or got a cancellation, deletion or sticky reset that named it,
  or the retry of a cancellation. The later run read as terminated by `anabranch-rollback`.
- **Cause:** any transition of the new version outranks a stranded tail. "Only a stop writes to an unknown workflow" was a rule that each of about 40 callers of `updateWorkflow` had to know. Seven files did.
- **Fix:** `TransitionPipeline` refuses every such decision that starts no run, with `UNAVAILABLE`. A caller has to ask for an exception, and these do:

  | Exception | Why |
  | --- | --- |
  | A termination or deletion by workflow ID | The client asks for the end of whichever run exists |
  | A change of a schedule or batch | Their starts are confirmed, so no tail has an acknowledged one |
  | The termination of an orphan, and a message that is enqueued again | They repair a declared loss, and the lost sites may never return |
  | The claim that confirms a close which arrived after its fence, if it has unsent messages or [its schedule waits](schedule-waits-for-a-dead-site.md) | See below |

  Callers whose answer needs no write now omit it: a cancellation that names a run which closed before the failover, a duplicate cancellation, a sticky reset of a closed run, and a child's result for a parent whose close is confirmed.
  Retention passes the row, and returns to it when a lag window closes.
- **Options:** making the outbox of a closed run wait would block the parent of every child that closed just before the failover, until the dead site returns.
  A confirmed close cannot lose, so its messages now leave without a claim, and stay in the outbox. The leader remembers them, or a refused signal would write a record at its target every 2 s.
  An unconfirmed close needs a descendant. It takes a second fault, such as a tail that arrives in part. There the certain wait of an open parent was judged worse than the possible, reported rollback of a start.
- **Tests:** `UnknownWorkflowTest`, and `UnknownWorkflowInvariant` in every random seed.
- **Cost in availability,** until the old site returns or is retired, or `--unknown-workflow-timeout` has passed. It concerns only workflow IDs without an open run that the new site has not written to:
  - Retention keeps their runs, so lists show them for longer. A new leader loads each of these workflows once, paced.
  - A deletion by run ID gets `UNAVAILABLE`, and a batch deletion defers such runs.
  - After two failovers, a stranded signal stays pending if it would be recorded as late, or would reopen the run. A tester (a model) found that the first version let it reopen the run.
  - A run that closed in the stranded tail of an *earlier* failover was never confirmed. [That regression is fixed](close-in-an-earlier-tail.md).
- **Why the simulator missed it:** `StrandedStartInvariant` checked only the answers to signals. A reported rollback inside the lag window satisfied every other invariant.
