# A child start overtakes the termination of an orphan's descendant

- **Found by:** reading the code. The simulator reproduces it with one slow link inside the site.
- **Cause:** The termination passes from outbox to outbox. A replacement with the orphan's workflow ID shares that outbox, so its starts follow. Any other parent's
  start could arrive first, and failed with "already exists".
- **Fix:** If a child or scheduled run from before a lossy failover refuses a child start, its ancestors are asked, from the top down. If one has the termination
  in its outbox, the run enqueues its own, and the start is repeated.
- **Not built:** Refusing no start while any outbox has a termination. One that waits for a stranded orphan would delay unrelated refusals without end.
- **Limit:** A deleted run does not name its parent. [A search from the other end](child-start-below-a-deleted-ancestor.md) covers that.
- **Test:** `OrphanReplacementScenarioTest.childOfAnOrphanYieldsItsWorkflowIdToAnotherParent`
