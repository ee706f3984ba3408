# A conflict token of a losing branch was accepted

- **Found by:** an independent tester (a model)
- **Symptom:** An update with the old site's token undid a pause that the new site had acknowledged.
- **Cause:** The token was a revision counter, which two branches raise alike.
- **Fix:** From format version 3, it is a hash that includes the transitions of the last update and the last pause, and the remaining actions.
- **Test:** `StrandedScheduleEditTest.conflictTokenOfALosingBranchIsStale`
- **Cost:** A token that was read before format version 3 took effect is stale.
