# Messages of a losing branch hit the wrong chain, hid later ones, or arrived twice (h-6, h-1, h-2)

**Found by:** An independent tester (a model), before the fix of branches-8.

| Find | How it showed |
| --- | --- |
| h-6 | A workflow's finished cancellation was sent again from its stranded outbox, and canceled a later chain of its target |
| h-1 | A signal to a later run was taken for a duplicate of a lost one to an earlier run |
| h-2 | A signal arrived twice after a retried start or a reopening had given its sender another lineage |

**Cause:** All three need a message that left a branch which could still lose. In h-6, the sender was also told of a cancellation that
could roll back, and the repeated message goes to whichever chain is open.

**Fix:** [Messages wait for their sender's confirmation](branches-8-signal-repeated-after-continue-as-new.md). The sender of a cancellation
without a run ID gets its reply only once the effect is confirmed, so a repetition is a first delivery as far as any workflow knows.

**Test:** `UnconfirmedMessageScenarioTest`. The scripts wait for a delivery while replication is held, which no longer happens.

A cancellation that is still waiting when its site fails is first sent when the tail arrives, and goes to the chain that is open then. Its sender
has not finished, so that is a late delivery and no repetition.

**Cost:** A second round trip for the reply to such a cancellation.

**Open:** [Tails of 0.2.0](unconfirmed-messages-with-two-sites.md).

**Regression (k-4):** The delayed reply first covered a parent's cancellation of its child too. The child's result could overtake it, and the
Go SDK then refused to reuse the child's ID (found by an independent tester, a model). Such a cancellation reaches only a child of its sender,
and is answered at once again: `UnconfirmedMessageScenarioTest.parentLearnsOfTheCancellationOfItsChildAtOnce`.
