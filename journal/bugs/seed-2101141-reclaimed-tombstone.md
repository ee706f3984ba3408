# Seed 2101141: a replaced site "lacks" a transition

- **Found by:** the random simulator.
- **Showed as:** "replication has stalled: central lacks transition 40:3", after central was killed, retired and started empty.
- **Cause:** the check was wrong. The workflow started and was deleted while central was down. The seed keeps tombstones for 15 s, and a tombstone does not wait for a
  retired site. No site had a row of the workflow when central got its snapshot, but the ledger required that each site had stored every transition once.
- **Fix:** after that fault only, the ledger exempts the replaced site from a tree whose runs are all deleted and of which no node has a transition.
  The final check that no site serves such a run remains.
- **Test:** the seed, and `TombstoneCasesTest.replacedSiteContinuesAnIdThatWasReclaimedWhileItWasRetired`, which passes on the unchanged server.
- **Cost:** none.

Seed 3000674 had the same message and another cause, also in the simulator: the wiped site's configuration listed a node that an earlier fault had removed,
so the site waited for it, as documented. The fault now starts every configured node.

With other timing, seed 2101141 also stopped in `PartialOutage`. A sync of an earlier disk stall blocked one node for 15 s, until after a second node had lost power,
and the third then restarted before any exclusion. That wait is documented. The outage now begins after such syncs have ended.
