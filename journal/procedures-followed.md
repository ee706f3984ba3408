# The manual's procedures on real processes

A model's scripts followed `backup.md`, `failover.md` and `sites.md` once on 3197ed99, with one node per site. After each procedure, every site
of the namespace had to show each acknowledged signal once. All passed.

| Page | Followed |
| --- | --- |
| Backup | Create and verify; restore one site, two sites beside a stale third, all sites, and the only site; restore from the last running site, and give up another |
| Failover | Describe; graceful with both commands; forwarding; forced; automatic; the steps after a failover, with a late signal; replace a site under a new node name; `declare-lost` and the return of both sites |
| Sites | Add a fourth site; add a site to a namespace with both commands; promote; remove; cancel a change |

They ran no worker, so `retry-steps` and `rollback steps` had nothing to list. TLS and sites of several nodes were not part of it.

## Release 0.4.0: the manual alone, under load

A model that had not read the code followed each procedure on d5a50784, from the release archive, with one node per site on two cores. Python SDK clients and workers ran throughout.
They recorded each acknowledged start, signal, update and cancellation, and each execution of a step. A checker then finished every workflow, and compared its result with that record.

| Procedure | Workflows | Result |
| --- | --- | --- |
| Graceful and automatic failover, with about 20 s of held replication; drain | 201 | Nothing lost, no step twice |
| Replace a site, restore a site, `declare-lost` and the return of both sites | 365 | The same |
| Restore all sites from three backups of different ages, with two namespaces | 84 | Everything from before the chosen backup was there. An excluded site kept its rows across a restart, until `drop-rows` |
| Upgrade from 0.3.0, site by site, with 480 waiting tasks of three fairness keys | 271 | Nothing lost, no step twice, no `site init` |
| Empty a disk, and replace a dead node, in one site of three nodes | 927 | Nothing lost, no step twice |

The checker first reported three failed workflows after the restore. Their cancellations had been acknowledged between its cutoff time and the backup's snapshot, so they were rightly canceled.

No procedure lost data, but these left the reader without an answer:

| Where | Fault | Change |
| --- | --- | --- |
| "Wait until there is no lag" | The peer table shows what others lack, so it says nothing about a stranded tail. "735 stranded events have arrived" reads the same for a part and for the whole | `describe` has a `Stranded tail` line while one is awaited |
| The commands after a failover | They had no address. The default was the dead site, whose error suggested TLS, and `retry-steps` needs the active site | Step 1 sets the address, and the error names both causes |
| `describe` at a standby | `0 of 4 writable` looked like an outage | It says that this is normal |
| `describe` at an isolated site | It named itself as active, and advised `--accept-data-loss` for two healthy sites | It says to ask the others, and points to the runbook |
| `retire-site` just after a kill | "Stop it", although it was stopped | The error says to wait for the lease |
| `rollback list` | 30 days of records in the order of partitions, so the last failover's could not be found | `--since` |
| `backup compare` | Of equal lists of namespaces it named the first argument, here the oldest backup | It names the latest |
| Rollback outcomes | Two tables on two pages, in different spellings, without an action | One table per kind, with what to do |
| Replace a node | There was no such procedure | Added |
| The upgrade's backlog | Tasks that an upgraded site had scheduled lost their keys at a standby that still ran 0.3.0. The manual said only "already waiting" | The manual says so. Tasks from after the upgrade took turns |

The rewritten procedures were then followed on d7d54788, 40 to 150 ms apart, with 430 workflows and no violation. That run added a reopened run, a dropped update and its repetition, and a restore in which
two namespaces came from different backups. One step ran twice, after the reopening's reset, and `rollback steps` listed it.

It found one more fault. `backup create` fails after 60 s if the global metadata leader answers calls but its transfer connection is blocked, as under `cluster lag`. The failure is clean, and is now in the manual.
Reading the namespaces over the control connection would put chunks in front of leases, so that was not done.

A last run, with 190 workflows, restored a site under a new node name, and then all sites without one that was retired. TLS and the quarantine procedure were not part of any run.
