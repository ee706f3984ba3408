# Statuses and watermark exchanges were cubic in the number of failovers

**Found by** a tester (a model) of 0.4.0, as a lead: with 128 partitions per node, an idle graceful failover cost 0.9 CPU seconds at move 30 and 6.7 at move 90, and consecutive moves timed out from move 80.

**Cause.** Each version has a log, and each activation lists the watermarks of all earlier ones. For each log, `OriginLogs.limitToLagWindows` searched the list of every later activation.
The failover's probe also polled statuses that contained all activations, which it never reads.

**Fix.** `LagWindowStarts` computes the limits of all versions once after each activation, in time that follows the activations' size. The probe asks for a status without them.

| CPU seconds of three nodes per graceful failover, 128 partitions; one run each on shared cores | Moves 11-20 | 41-50 | 91-100 | 121-130 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 1.7 | 3.5 | 7.9 | |
| With the fix | 1.7 | 1.9 | 3.3 | 3.8, in another run |

The remaining profile is flat. Most of it is the periodic exchange, which lists every log.

**Not changed.** The stored activations, `namespace describe` and a report's gaps stay quadratic: 5,000 watermarks per partition after 100 failovers. Removing old logs would end that, but a fence, a restore and a late tail all rely on their watermarks.

**Test.** `LagWindowStartsTest` equates the index with the plain form on 500 seeds. The simulator missed it because its runs have few failovers and measure no CPU time.
