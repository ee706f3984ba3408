# A child start fails below an orphan's deleted descendant

- **Found by:** reading [the earlier fix](child-start-overtakes-orphan-termination.md). The simulator reproduced it with the deleted run one and two levels above the conflict.
- **Cause:** The check walks up from the run that has the workflow ID. A deleted run does not name its parent, so a termination above it went unseen.
  A scheduled chain whose continue-as-new drops `TemporalScheduledById` ended the walk too.
- **Fix:** The check reports that it has stopped early. The conflicting start then searches downward: from each termination in the namespace's outboxes, through the
  children that it will be forwarded to. The partitions are listed twice, so that a termination cannot move to one that has already answered.
  If the search finds the run, or has more than 1,024 chains to visit, the start is repeated later. Nothing new is stored.
- **Cost:** Two calls to each partition, only for a conflict with a run from before a lossy failover that has an unknown ancestor.
- **Not built:** A row that names the parent of each deleted child. It is less code, but adds a row to every expiry, and runs that an earlier release has deleted would lack it.
- **Test:** `DeletedAncestorScenarioTest`. It also shows that an unrelated conflict is refused while the termination waits.
