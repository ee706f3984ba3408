# `node-faults --seed 5` found no active site on starved processors

**Seen once,** on 2d907be0, beside three other scenarios and several builds, at a load average of about 150 on 32 cores.

| Time | Event |
| --- | --- |
| 0 s | Two of the three nodes of central, the active site, lose power |
| 6 to 7 s | Its lease has lapsed, because the starved nodes are still starting. East takes over |
| 8 s | Both nodes are ready, and central's partitions are recovering |
| 9 s | The scenario pauses east |
| 15 s | West takes over, and serves some partitions. It was not fully active after 180 s |

**Probable cause, from the logs and the code.** A recovering partition counts for an activation only once it has stored the active site's watermarks. East had one second to send them.
Without them, west must wait for east, which can have the only other copy of a confirmed write. That is the known issue of `UnattendedFailoverTest`. The check printed no `awaited_sites`, so this is not proven.

The scenario was not changed. If the nodes restart within the lease, no failover precedes the pause, and both standbys are intact.
