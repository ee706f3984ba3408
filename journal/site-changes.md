# Changing sites, and a backup at the last site

A namespace's sites were fixed at its creation, a deployment's at its founding, and `backup create` failed without a
global leader. Only the chosen options below were built. The others were rejected by argument.

## The sites of a namespace

R9 needs every confirmation quorum to meet every activation quorum.

| Option | Outcome |
| --- | --- |
| Change one site at a time, as Raft does | Unsafe. Activation quorums are smaller than majorities: {a, b} confirms among three sites, and {c, d} activates among four. |
| Tie a site list to each failover version | Every change would be a failover, with its pause, and records would keep the list of each old version. |
| Both lists confirm until a barrier has passed | Chosen. There is no pause, and a change can be cancelled at any time. |

The barrier is a stored row, because a partition's next leader can have an older directory. Such a leader would confirm
with the previous list, or write without a lease. Every site must pass it, since standbys compute confirmations too. The
cost is that a change waits for a site that is down. A joining site reuses the recovery of a site with empty disks.

A removed site must stop shipping. Its peers omit the namespace from their watermarks, which it would read as a wipe
and answer with snapshots forever. Its rows stay: dropping them would have to be ordered with a later addition.

## The sites of a deployment

Appending keeps each site's index, so peers accept lists of which one is a prefix of the other. The first guess was that
a new site needs a configuration key that stops it from founding a second global group: three new nodes are a majority
beside one old node. It does not, because a first election needs every founder. `SiteAdditionScenarioTest` has that case.

## The backup

| Option | Outcome |
| --- | --- |
| Omit the namespaces | The backup cannot restore a deployment, which is its purpose when one site is left. |
| Copy a follower of the global group | A follower can be recovering, and can be older than the site's directory. |
| Encode the node's directory as the group's rows | Chosen. The format and the import stay the same. |

Log entries of a version can arrive before the directory that names it, so the rows skip 1,000 versions. Only the first
site imports the global group, so it accepts such a backup from another site, and takes only the namespaces.
