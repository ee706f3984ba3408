# The failover check waits for a task that the new site already has

- **Found by** `check --scenario failover --seed 3` on overcommitted cores, once. It repeats if the third site is paused for 25 s during `FORCED_FAILOVER_WITH_STALE_TOKENS`.
- **Symptom.** `timeout after 180 s while waiting for west to dispatch a task of scripted-...`.
- **Cause.** The check was wrong. It holds replication, starts tasks at the old site, forces a failover, and assumed that the new site lacks those tasks. But an activation needs all entries of a second site,
  and fetches them from the old site if the third one is recovering or takes over 1 s to answer. In seed 3, the third site has just restarted. In the repeat, the new site's history had the old site's
  workflow task and activity, so no workflow task was pending.
- **Ruled out.** That the wait for the start passes on a relayed read: a history is always read from the site's own replica.
- **Fix.** If the new site's history has a task that the old site started, the probe heals the links and forks two new workflows. The check fails after three failovers without a fork, so it still passes only with stale tokens refused.
- **Test.** The same run with the paused site, which failed before.
