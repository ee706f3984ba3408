# An exception in a state listener halted each leader in turn

- **Found by** a model's review, after [one termination had halted two nodes](mixed-fairness-keys-halt-leaders.md). Shown in the simulator with an injected exception.
- **Symptom.** The node that leads the workflow halts. A timer or a client's retry repeats the transition at the next leader, which halts too.
- **Cause.** A listener runs after the transition is staged, among the staged writes of other workflows. The only way to discard those, and the listeners' memory, was the end of the process.
- **Fix.** `WorkflowFailures` catches an exception of any listener or queued operation, and discards the session, which is the unit of both. The node remembers the workflow until its process ends.
  - The next session refuses its decisions with the cause, except a termination or deletion, which also ends the quarantine.
  - If the listener fails for that too, the removal commits without its remaining work, and the session is opened again. An index can then keep a row of that run.
  - A transition from another site is stored without being applied, and a rebuild ends in the ordinary quarantine.
  - An `Error`, and any failure of storage or consensus, still halts the node.
- **Options.**

  | Option | Result |
  | --- | --- |
  | Commit the transition, and quarantine the workflow | A listener's next change starts from a state that its index never saw, so the index stays wrong for good |
  | Undo only this workflow's writes | The log's end, the cache entry and each listener's memory would all need an undo |
  | Store the quarantine in the head | Each rebuild succeeds and ends it, and it refuses the termination |

- **Remainder.** An exception in a task that belongs to no single operation, such as the writing of heads or a continuation of a scan, still halts the node. `ScanFailureTest` is expected to fail.
  Discarding the session is not enough there: no workflow can be quarantined, so each new session would repeat the task, and the exception can also come from the store.
- **Tests.** `ListenerFailureTest`. `otherWorkflowsContinue` was expected to fail. `EachListenerFailureTest` makes each of the server's own listeners throw.
- **Why the simulator missed it.** It fails a run at the first halt or logged error, and no trigger is known. It still does.
- **Cost.** Each node interrupts the partition once per failing workflow, like a change of its leader. One check of an empty map per transition.

## A quarantine at a standby

A reviewer (a model) found that the standby's failed rebuild is stored as a quarantine, which `TransitionPipeline` checks before it permits a termination. After a failover to that site, the run could not be terminated.

- **Fix.** A termination or deletion at the active site runs that rebuild, and its claim of the new version, without the failing listener's work. If the request is then abandoned and the node restarts, an index can lack that workflow's rows.
- **Rejected.** One more rebuild when the namespace becomes writable. It helps only if the defect has disappeared.
- **Test.** `workflowQuarantinedAtAStandbyCanBeTerminatedAfterAFailover`, which was an expected failure, also with a defect that lasts.
