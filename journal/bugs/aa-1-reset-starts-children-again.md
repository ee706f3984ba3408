# A reset started running children again

- **Found by:** an independent tester (a model), with a Python parent of ten parallel children and no fault.
- **Symptom:** The reset point lay between the children's Initiated and Started events. Under `ABANDON` the reset parent failed with "already started". Under `TERMINATE`
  nine children were terminated and ran again.
- **Cause:** Only a copied Started event identified an inherited child. Any other child got a new message ID, from the lineage of the reset run.
- **Fix:** The reset run records the base run's later Started event at once. If the start is still in the outbox of an open base run, the child keeps that message's ID.
- **Test:** `ResetBeforeChildStartTest`. With the fix, the finder's script got the results of all original children under both policies.
- **Cost:** If the base run has closed, its parent-close policy can have ended such a child. The reset parent then gets that result, as for its other children, and no new child.
- **Remains:** A base run that closed before it recorded a child's start does not identify it. The reset run starts a new child, which fails if the first was abandoned and is open.
  `resetOfAClosedParentKeepsAChildWhoseStartItNeverRecorded` is expected to fail.
