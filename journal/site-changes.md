# Changing sites, and surviving on one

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

## Writes at the last site

| Option | Outcome |
| --- | --- |
| Force the global group down to the survivor's voters | The two returning sites are a majority of the old group. Its log and the directory's revisions would fork, and both would need an epoch. |
| Store a declaration at the survivor, and commit it when a quorum returns | Chosen. Raft is untouched, and a return is an ordinary reconciliation. Namespaces cannot change meanwhile. |

One function turns the declaration into a forced failover, in the survivor's view and later in the global group, so the
commit changes no version. Until the commit the survivor ships nothing, since a version that the directory never learns
would stop its receivers.

The first version failed `ConfirmedHistoryInvariant`: one returning site shipped its stranded tail to the other, and
together they confirmed an entry that had already lost. A site now reports no earlier version as confirmed until it has the
declared version's lag window.

The second version committed the declaration as soon as a link healed. If the other sites had been running, they saw an active
site with a lapsed lease and failed over at once, before its log had arrived. The survivor now holds a lease for 1.5 s first.

The third version only had the survivor's voters refuse leases, and told the operator to return one site at a time. The checker
found 20 violations on three single-node sites, all of which had been killed: no lease was granted until both others were back,
and those two then gave the old active site one. The voters now report the declaration, and a site that has heard of it takes no lease.

## Restored disks

Both features let a stored record permit writes without a lease, and only a lease round detects restored disks. The simulator showed
a transition ID issued twice in each: after restoring a copy taken during a pending declaration, and one taken before a promotion.

| Option | Outcome |
| --- | --- |
| Drop the declaration, or take a new incarnation | The site keeps a log whose version the directory never learns, which stops every site that receives it. |
| Renew the declaration at a higher version | If the first one was committed since, the site rolls back confirmed history without an operator's decision. |
| Move it to the next version, and activate that only after a commit or a new declaration | Chosen. It stays pending only while the global group lacks the original version. |

A node started with `--restored` also waits for the site's first lease before it writes for an unreplicated namespace. Without that
option, neither copy can be distinguished from a power cut.

Two interleavings left a log whose version the directory never learned, after which no site wrote for the namespace. In one, a restored
site made a declaration, and its new incarnation then discarded it; the site now commits the declaration first. In the other, a leaving
site made one while the others completed its removal, which also lost its writes; a declaration now excludes that namespace.

[restarts.md](restarts.md) later replaced the moved version and the role of `--restored` in this section.
