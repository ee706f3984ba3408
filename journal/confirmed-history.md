# Confirmed history

## Problem

In 0.1.0 a new active site took what reachable sites had for one second, and then activated anyway. So a transition
that two sites stored could still lose, and no site could tell a worker or client that anything was final. Workers cached
losing branches, and an isolated site returned results that had lost.

## Decision

Quorum intersection, as in the first phase of Paxos: R9 in docs/internals/architecture.md.

| Question | Options | Choice |
| --- | --- | --- |
| What a fence does to late entries | Refuse them; store them without counting them | Store them. Stranded tails must still arrive, for re-injection and reports. Each log keeps the sequence that it had when it was fenced. |
| When the new site fences itself | Before the catch-up; with the activation entry | With the entry. The activation contains all that the site stores, so this is as safe, and what arrives during the catch-up is confirmed too. |
| How the required entries travel | Log shipping only; also a fetch | A fetch on the request connections after 1 s. The catch-up has no timeout, so with shipping alone a blocked replication link would keep the namespace down. It starts from the site with the fewest missing entries. |
| How much to require | All that the second site has; only what can be confirmed | The latter. An entry inside a known lag window is never confirmed, so a returning site's stranded tail does not delay the next failover. |
| How a partition knows that its site was wiped | A missing row; the directory | The directory. A missing row also describes a new namespace, which then could not fail over before its first exchange. |
| Whom a wiped site recovers from | All other sites; the activated active site | The active site. It has all confirmed history, and the recovery works with another standby down. The fence returns at the directory's version, which no lost fence exceeded. |
| Quorums after a retirement | From the remaining sites; from all | From all. With two remaining sites the first lets one activate alone, and lose what only the other had confirmed with the retired site. |
| A site of 0.1.0 | Never a second site; a second site without a fence | Without a fence, or failovers and queries would stop during the upgrade. The guarantee is then that of 0.1.0. |

The cost is one new outage: if the active site fails while a wiped site is still copying, the third site waits
until the first returns or is retired.

## Evidence

| Change | Result |
| --- | --- |
| None | 500 random seeds pass |
| No fence: `VersionFences.isFenced` returns false | Seed 3 fails `ConfirmedHistoryInvariant` |
| No catch-up: `ActivationQuorum.isReached` ignores missing entries | Seed 4 fails it |

`check --scenario failover --nodes 1 --load 10` saved the first step elsewhere 6.5, 6.7 and 6.7 s after a pause, an
isolation and a kill. It was 6 to 8 s before.

## Wrong guesses

- Four scripted tests built their forks from a transition that two sites had stored before the failover. Three now
  deliver it after the fence. The fourth needs a winning tail inside purged history. Two reorderings on three sites
  failed, because a purge with a site missing needs the current version. That case now takes five sites.
- A site whose disks are all replaced by old copies, without the restore command, cannot know it until its first lease
  round. It counts toward no quorum before that round. We first let it serve reads, for the sake of a restarted, isolated
  site. The simulator then returned 2 of 3 events that the site had shown (`SiteRestartCasesTest`), so it now refuses.
  Requiring a lease in each process would end the last site's reads at one node's restart, and a stored flag would be
  copied with the disks. Nodes therefore pass the flag to each other in their lease polls, in memory only.
  Still undetected: copies from the site's last lease round or later, and copies under a namespace that needs no lease.
  [restarts.md](restarts.md) replaced the flag, and closed those cases.
