# The manual's procedures on real processes

A model's scripts followed `backup.md`, `failover.md` and `sites.md` once on 3197ed99, with one node per site. After each procedure, every site
of the namespace had to show each acknowledged signal once. All passed.

| Page | Followed |
| --- | --- |
| Backup | Create and verify; restore one site, two sites beside a stale third, all sites, and the only site; restore from the last running site, and give up another |
| Failover | Describe; graceful with both commands; forwarding; forced; automatic; the steps after a failover, with a late signal; replace a site under a new node name; `declare-lost` and the return of both sites |
| Sites | Add a fourth site; add a site to a namespace with both commands; promote; remove; cancel a change |

They ran no worker, so `retry-steps` and `rollback steps` had nothing to list. TLS and sites of several nodes were not part of it.
