# H1, H2: no failover while a restarted standby catches up

- **Found by:** `check --scenario failover` (8 of 20 seeds) and the simulator; see `../restarts.md`, "Unsolved".
- **Showed as:** the active site died while a standby was recovering. No site became active until the dead one returned.
- **Cause:** a recovering partition can have lost entries that it had confirmed, so it counted for no activation. Its recovery
  needs an activated version, so nothing could end the wait.
- **Fix:** a recovering partition accepts nothing, so what it can have lost is fixed at its restart. It now stores a bound on that
  (`AcceptanceBound`), before it has fetched anything: the barrier of its site's complete detachment, or the watermarks of the
  active site. An activating site that has everything within the bound counts the partition. A complete detachment now lasts until
  the site's partitions have stored it. The bound names the restart ID and the incarnation, so one on an old disk is void.
  Automatic failover prefers a site that has caught up. `namespace describe` names the site that an activation waits for.
- **Second attempt:** simulator seeds 13759 and 80079 still failed. A stalled disk had kept the standby from storing either bound, while
  a later version was activated. The bound now also has the version at the restart, which any later activation covers.
- **Rejected:** keeping the site detached for its whole catch-up. A detached site is sent nothing, and a site that is sent entries
  must know that it may not confirm them. It would also not cover a standby that restarts too quickly to be detached.
- **Tests:** `RecoveringStandbyTest`. Two of its cases check that the activation still waits where it must.
- **On real processes:** `failover` seeds 3, 4 and 9 pass. With one node per site on four busy cores, and the standby's catch-up held, the third
  site was writable 9.4, 8.7 and 9.3 s after a kill that followed the standby's restart by 1, 5 and 15 s, and 7.0 s after one that followed a wipe by 1 s.
  It had all confirmed starts. Each is one run.
- **Remaining waits:** the third site lags behind the bound of a standby that was never detached; the active site dies before the
  standby has reached it; or it dies within 5 s of a start with empty disks, when the global group has no majority that remembers its log.
- **Cost:** a returning site is attached one round trip later, or a minute later if one of its partitions has no leader. A
  limit of 10 s failed `failover` seed 4 on overloaded cores, where the nodes took 20 s from the lease to readiness.

## Times from the active site's kill to the next acknowledged write

Three sites of one node shared four cores of a heavily loaded machine, without link delays. The namespace was multi-site, and the standby missed 20 signals.
Each time is one run. In every run with a takeover, the new active site had all acknowledged signals.

| The delay counts from | Standby | 1 s | 5 s | 15 s |
| --- | --- | --- | --- | --- |
| The standby's `/ready` (a1dfd71c) | Restarted | 8.7 s | 5.6 s* | 5.7 s* |
| | Wiped | 13.7 s | 5.9 s* | 6.2 s* |
| The launch of its process (bb037bd2) | Restarted | none within 60 s | 9.2 s | 6.3 s* |
| | Wiped | none within 60 s | 14.1 s | 6.1 s* |

\* The standby had caught up, and took over itself. Otherwise the third site did.

One second after its launch, the standby had not yet rejoined the global group, so two sites were down at once. The group waited for the killed site, as
`namespace describe` said. That wait is among the known issues. Nothing was lost after that site's return.

## Whether that wait is needed

- **The standby's voters were not excluded.** The active site and the standby can have committed a revision, or confirmed a transition, that the third site lacks. If the standby then starts on an
  older copy of its disks, the two survivors have the same disks and messages as if nothing had been committed. To resume in one execution is to lose data in the other, so the wait is needed.
  `RecoveringStandbyTest.copyFromAnEarlierRecoveryDoesNotCountForAnActivation` has the second execution, for a transition.
- **They were excluded, and the standby was detached.** Every commit then needed the third site, so this argument does not apply. No proof shows that the wait is needed, and no change to the election was tried.
  It is needed by any rule that treats the two other sites alike, though. Under such a rule the standby could instead have resumed with the active site, committed, and restarted on an older copy, which the third site cannot tell apart.
  Only a site that is selected in advance could resume. That needs a new election rule, and one selection for namespaces with different active sites.
## Why the lagging third site must wait

`UnattendedFailoverTest.laggingSiteTakesOverJustAfterAStandbysRestart` stays an expected failure. East has the entries 1 and 2, west has 1, and central has neither. West restarts, and east dies. Take a second execution, in which
west had stored 2, east had confirmed it to a client, and west restarts on a copy of its disks from just before. West and central have the same disks and get the same messages in both. An activation in the first is therefore
one in the second, where it loses confirmed history. The only fixes are to trust restarted disks, or to hear from east between west's restart and its own death, which the acceptance bound already uses.
