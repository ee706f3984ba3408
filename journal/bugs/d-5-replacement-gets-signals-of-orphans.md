# A replacement received the signals of its orphan's own children (d-5)

**Found by:** An independent tester (a model), in the review of the fix of branches-3. A booking for one carrier got the
quote that the terminated orphan's child had sent for another.

**Cause:** The recovery of an orphan's inputs excluded only the parent's signals.

**Fix:** The receipt of a signal records how the sender is related to the receiver. Those of the parent and of pending
children are not recovered. Those of other workflows with the same root execution become late, and are not delivered
automatically.

**Test:** `ReplacedChildTest.replacementGetsOnlyTheSignalsOfWorkflowsWithAnotherRoot`.

**Cost:** An operator must deliver the signal of a sibling that is no orphan.
