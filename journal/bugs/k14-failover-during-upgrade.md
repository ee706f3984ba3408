# K14: a failover during an upgrade from 0.1.0

- **Found by:** the review in `../format-upgrade.md`.
- **Cause:** 0.1.0 has no fences. It activates after a timeout, and an upgraded site took its refusal of a fence for "has nothing". Either could start
  without history that two sites stored.
- **Fix:** an upgraded site asks a 0.1.0 site for its watermarks instead, and waits for those entries. An upgraded global leader gives a 0.1.0 site its version
  only when each partition there has what a second site has.
- **Test:** `UpgradeHistoryCasesTest.failoverToASiteWithoutFencesWaitsUntilItHasTheConfirmedHistory`, and
  `UpgradeRecoveryTest.activationWaitsForTheEntriesOfASiteWithoutFences`. Neither has run against a real 0.1.0.
- **Cost:** those failovers wait while replication to the target is cut.

## No fix

- If the global leader and the target both run 0.1.0, no code of this release takes part in the decision.
- A trigger or backfill whose schedule's branch lost still runs its workflow. Format version 1 has no record from which the winner could repeat the
  acknowledged request, so a termination or an endless suspension would lose it. The workflow runs once, but can overlap another.
