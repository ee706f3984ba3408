# After `declare-lost`, a parent got the result of its child's losing branch

- **Found by** a tester (a model), on real processes: 13 of 274 child results in a run with three declarations.
- **Symptom.** The parent's history has one result, and the child's has another, or the child is still open.
- **Cause.** Both workflows had forked. `RolledBackMessages` re-injected the result from the parent's losing branch, because a child whose tail wins does not send it again. It did not ask whether that tail had won.
- **Fix.** The result stays a pending input until the child's partition has said whether its winning branch has that close (`ChildResultChecks`, `ChildCloseCheck`). The check only reads.

  | The child's winning branch | The parent |
  | --- | --- |
  | Has the close, or has deleted the child | Gets the result in its original position |
  | Lacks it, and the child's tail can still win | Keeps the result and the later inputs pending |
  | Lacks it otherwise | Sends the request that a reset parent uses, and re-injects the later inputs. A closed child replies with its result, and an open one sends it later |

- **Why no input waits without end.** The wait depends on replication alone. It never includes the child's code, so a child can wait for a signal that the parent sends only after the later input.
  It ends when the tail has arrived, when the new site writes to the child, after 5 minutes without an entry of that tail, or when the parent tries to close. All children of a partition share the timeout.
  A partition without a leader delays it until that partition has one.
- **Failed attempts.**
  1. Only the request. The parent waited for ever if the child's tail arrived later: it closed the child and removed the result from its outbox.
     The request now waits for the child's own tail. If that stalls, it writes to the open child, so that the tail loses and the child closes again.
  2. That request without the check (2a26ae7b, undone in 580d537a). It is asynchronous, so a later signal overtook a valid result: a tester (a model) saw 10 of 10 parents refund a shipment that they had invoiced.
     It also rolled back a child whose partition had not begun to receive its tail, because a tail that has been idle since the loss counts as stalled.
- **Rejected.** Keeping the later inputs pending until the request's reply. That reply waits for confirmations and for lag windows, which have no bound, and it does not prevent the child's rollback.
- **Test.** `RolledBackChildResultTest`. `parentGetsTheResultOfTheChildsWinningBranch` failed without the fix. `laterSignalFollowsTheResult` and `laterSignalStopsWaitingForAStalledTail` failed with the second attempt.
  On real processes, with a Python worker, 20 of 20 parents of a forked child had the rolled-back result before the fix, and none after it. The 20 parents of other children had the result before the later signal in both runs.
- **Sibling.** In both of those runs, which had no worker during the re-injection, the result and the signal shared a workflow task. The Python SDK applies a task's signals first, so all 20 parents refunded. A running worker did not prevent the shared task.
  The result's receipt now has its task position, and `ReplayProgress` treats it like a step's outcome. `laterSignalDoesNotShareTheTaskOfTheResult` failed without that. With it and a running worker, 20 of 20 parents invoiced.
  As for a step, the signal stops waiting if no worker runs for 10 s.
- **Cost.** One call between partitions and one transition for each such result. A signal that followed it can wait for the child's tail, and for 5 minutes if that stalls. From format version 5, a result's receipt has a task position.
  A node of an earlier release cannot answer, so the parent sends the request at once.
- **Why the simulator and `check` missed it.** No invariant compares a parent's result with its child's after a loss.

## Only the child's close rolls back (open)

The parent's winning branch already has the result, and its code has run. `parentHasNoResultOfAChildWhoseCloseHasRolledBack` is the expected failure.
[The manual](../../docs/messages.md#after-a-loss-of-confirmed-history) lists it among the costs of such a loss.

**No fix keeps both of these promises:**

- A. After `declare-lost`, the last site accepts writes, and its history wins when the others return.
- B. A stranded tail is applied without a rollback if the new site has not written to that workflow.

Take two executions. In both, west has an open child and a waiting parent, is declared the last site, and gets a termination of the child.

1. Nothing more had happened at east, and the other sites never return.
2. The child had completed at east, the parent had received that result, and the other sites return later.

West has the same state and the same requests in both until they return. By A it acknowledges the termination in the first, so it does in the second, and the child stays terminated.
The termination can stay in the child's outbox until the parent's tail has arrived, for example while the parent's partition has no leader. West has then not written to the parent, so by B the parent has the completion. The two differ.

**An attempt that gave up B.** `PendingChildCheck` wrote to each parent that waited for an open child, so that the parent's tail lost and the check above applied.

| Test | Result |
| --- | --- |
| `parentHasNoResultOfAChildWhoseCloseHasRolledBack` | Still failed, because the tail arrived before the scan. It passed when the sites returned 15 s later |
| `tailsOfAParentAndItsChildWinIfNobodyHasWrittenToThem` | Failed. Every waiting parent loses its tail, also if its child's tail would have won. That drops the tail's acknowledged updates and orphans its later children |
| `parentHasNoResultOfAChildWhoseCloseIsLost` | Still failed. Partitions replicate independently, so west can have the parent's receipt without the child's close, and there is no tail to discard |

It was not kept: it loses confirmed history of many parents to correct some of a few. A complete fix would replace R2. The last site would need a causally consistent cut across all partitions, before its first write and for each arriving tail.
It would discard confirmed history that it holds, for every workflow that a lost message has affected.

## The signals that arrived twice (open)

In the same run, 10 of 127 external signals arrived twice. In all ten, the two signals came from different runs of the sender. The first run had rolled back,
and the second had received the client's re-injected signal, so its code sent the payload again. No message was applied twice.

The target has two signals, and the sender's winning history has one command. `RolledBackSenderTest.replacingRunSendsNoSecondSignal` is the expected failure, and the manual states the outcome.

No fix was tried. The target cannot undo the first signal, so it would have to drop the second. A message's ID includes the sender's first run, and the two runs have unrelated IDs.
Dropping an equal payload from any other run would drop legitimate signals. The target would have to learn that the first run has rolled back, which the last site cannot know before the sender's tail has arrived.
A second run can send before that.

## A workflow's signal still shares the result's task (open)

An independent tester (a model) saw 8 of 8 Python parents take a signal from another workflow before the child's result that had preceded it, against 4 of 8 before these changes. Only a client's signal has a task position and a hold.
The next step is to give both to messages between workflows. No fix was coded. `laterSignalOfAWorkflowDoesNotShareTheTaskOfTheResult` is the expected failure.
