# K14: a failover during an upgrade from 0.1.0

- **Found by:** the review in `../format-upgrade.md`.
- **Cause:** 0.1.0 has no fences. It activates after a timeout, and an upgraded site took its refusal of a fence for "has nothing". Either could start
  without history that two sites stored.
- **Fix:** an upgraded site asks a 0.1.0 site for its watermarks instead, and waits for those entries. An upgraded global leader gives a 0.1.0 site its version
  only when each partition there has what a second site has.
- **Test:** `UpgradeHistoryCasesTest.failoverToASiteWithoutFencesWaitsUntilItHasTheConfirmedHistory`, and
  `UpgradeRecoveryTest.activationWaitsForTheEntriesOfASiteWithoutFences`. Neither has run against a real 0.1.0.
- **Cost:** those failovers wait while replication to the target is cut.

- **Second fix:** the leader skipped that wait if no node of the target answered its question for the format version. It now skips it only for a site that answers
  with a later version. The first test has that case, which fails without the fix.

## No fix

- If the global leader and the target both run 0.1.0, this release cannot refuse the failover. The two sites of 0.1.0 are a majority of the voters, so they need nothing
  from the upgraded one, which can be the dead site. Withholding its lease reports would help only while a 0.1.0 site is the dead one, whose guarantees apply then.
  0.1.0 activates after 1 s without the entries, so the loss also needs slow or cut replication to the target. Multi-site durability is refused under format version 1,
  so no acknowledgement has relied on that confirmation. `UpgradeRecoveryTest.failoverThatOnlyTheEarlierReleaseDecidesKeepsConfirmedHistory` is an expected failure.
  It imitates 0.1.0 by rewriting frames.
- A trigger or backfill whose schedule's branch lost still runs its workflow. Format version 1 has no record from which the winner could repeat the
  acknowledged request, so a termination or an endless suspension would lose it. The workflow runs once, but can overlap another.
