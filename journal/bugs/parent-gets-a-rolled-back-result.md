# After `declare-lost`, a parent got the result of its child's losing branch (open)

- **Found by** a tester (a model), on real processes: 13 of 274 child results in a run with three declarations.
- **Symptom.** The parent's history has one result, and the child's has another, or the child is still open.
- **Cause.** Both workflows had forked. `RolledBackMessages` re-injected the result from the parent's losing branch, because a child whose tail wins does not send it again. It did not ask whether that tail had won.
- **An attempt, in 2a26ae7b, which is undone.** After a loss of confirmed history, the parent asks the child, with the message that a reset parent uses. A closed child replies with its result, and an open one sends it later.
  The rolled-back result is used only if the child no longer exists.
- **Failed attempt.** With only that request, the parent waited for ever if the child's tail arrived later: it closed the child and removed the result from its outbox.
  The request now waits for the child's own tail. If that stalls, it writes to the open child, so that the tail loses and the child closes again.
- **Why it is undone.** The request is asynchronous, so a later signal overtook a valid result: a tester (a model) saw 10 of 10 parents refund a shipment that they had invoiced. That is no better than the bug, and more likely.
  The next step is that request, with the later inputs kept pending until its reply.
- **Test.** `RolledBackChildResultTest.parentGetsTheResultOfTheChildsWinningBranch` is an expected failure. The cases with delayed tails guard against the failed attempt.
- **Remains.** If only the child's close rolls back, the parent's winning branch already has the result, and its code has run. Each workflow ID chooses its branch alone, and the last site must write before it knows either tail.
  The two can then agree in two ways. Discarding the child's new branch undoes what the last site has acknowledged, such as a termination. Discarding the parent's tail
  undoes its later steps and messages, and so those of every workflow that it has affected. The second is conceivable, and was not tried. `parentHasNoResultOfAChildWhoseCloseHasRolledBack` is an expected failure.
  [The manual](../../docs/messages.md#after-a-loss-of-confirmed-history) lists this among the costs of such a loss.
- **Why the simulator and `check` missed it.** No invariant compares a parent's result with its child's after a loss.

## The signals that arrived twice

In the same run, 10 of 127 external signals arrived twice. In all ten, the two signals came from different runs of the sender. The first run had rolled back,
and the second had received the client's re-injected signal, so its code sent the payload again. No message was applied twice.

The target cannot undo a signal. Dropping an equal payload from another run would drop legitimate signals. The manual now states this outcome.
