# W1: the invariants forgot terms that old disks still held

- **Found by** a model's review of changed checks.
- **Symptom.** After all disks of a site were reverted, the simulator accepted a second leader of any earlier term, and another entry at any index.
- **Cause.** The invariants dropped everything about the site, although the copies hold all from before they were taken.
- **Fix.** `copyDisks` saves the site's leaders and applied entries, and `replaceDisks` restores them.
- **Test.** `InvariantMonitorTest.rejectsSecondLeaderOfTermThatRestoredDisksStillHold`.
