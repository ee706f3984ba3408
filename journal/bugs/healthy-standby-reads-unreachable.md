# A healthy standby read as `unreachable` on a large site

- **Found by** a model's run on 3 x 30 machines: 20 of 24 rows of `namespace describe`, while replication flowed. `upgrade check` reads the same field.
- **Cause:** the site counted as reachable only if all 512 partitions had just reached it. A new leader has not, and some leader changed every second.
- **Fix:** a partition that lost the peer, or began to lead, within 5 s does not count, if another partition reaches that site. A graceful failover still asks each partition.
- **Test:** `StandbyReachabilityTest`. The run at that size was not repeated.
- **Cost:** a standby that loses only some partitions reads as unreachable 5 s later.
- **Why the simulator missed it:** no invariant reads that field.
