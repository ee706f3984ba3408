# A child that replaced an orphan repeated the orphan's signals (K9)

**Found by:** A model, in the design of the messages between workflows. Related: a child whose parent's command was stranded
got tasks until the parent's tail arrived.

**Cause:** A child started as soon as the parent's command had committed at one site. The child's partition could confirm the child
and its signals while the command lost, and the replacement has another lineage, so its messages have other IDs.

**Fix:** A child starts only once its parent's command is confirmed, so a losing branch has no children. See
[branches-8](branches-8-signal-repeated-after-continue-as-new.md) for the cost. Holding only the child's signals would not suffice,
because the child's own branch can be confirmed.

**Test:** `UnconfirmedMessageScenarioTest.signalOfAChildArrivesOnceIfTheWinnerStartsAnotherChild` and `childOfAStrandedParentGetsNoTask`.
