# A parent's signal or cancellation did not reach the child that replaced an orphan (branches-1)

**Found by:** An independent tester (a model), branches. The parent got `ExternalWorkflowExecutionSignaled`, the new child
had no signal, and both waited for ever.

**Cause:** A message has the same ID on every branch of its sender, and the target treated any record of that ID as a
delivery, also one in the orphan's chain or a refusal.

**Fix:** A message names the pending child that it is for. That child takes it again if the last record is undelivered or
precedes its own start. A message to any other workflow is taken again if re-injection found no run for it. Putting the
child's ID into the message ID was rejected on paper: a lost signal that is re-injected into the replacement would then
arrive twice.

**Test:** `ReplacedChildTest`.

**Cost:** One more lookup in the input index for a message to a child.
