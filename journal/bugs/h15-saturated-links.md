# H15: a live site loses its lease on saturated links

- **Found by:** the run in `../scale.md`.
- **Cause:** each partition kept up to 1 MiB in flight to each site. On a slow link with one deep queue, the lease's calls waited behind that for longer than a lease.
- **Fix:** `SendWindow` drops to 16 KiB when a segment has been in flight for a second and the lease's renewal is a second overdue. It then grows at an eighth of its normal rate.

The simulator limited the active site's links to 1 or 10 Mbit/s, with 1 or 8 partitions, and writes of 50 kB at 1.2, 2, 4 and 10 times that rate. Each of the 16 cases ran once.

| Variant | Cases with a failover |
| --- | --- |
| Before | 12 |
| Shrink while the renewal is late, and double the window afterwards | 9: the doubling overshoots |
| Shrink while the renewal is late, and grow slowly | 4. Rejected: an election or a busy node would throttle replication just before a failover |
| Shrink only if a segment is overdue too, and grow slowly | 4: three of the four cases at 10 times, and one at 4 times |

On real processes with links of 1 Mbit/s and writes at twice that rate, 0.2.0 failed over and refused 130 of 200 signals. This release refused none. Each is one run.

- **Test:** `UnattendedFailoverTest.siteKeepsItsLeaseOnSaturatedLinks`, formerly an expected failure.
- **Remaining:** if the writes suddenly exceed the link severalfold, the queue is too long before any delay shows. That is an expected failure in the same class. A sender cannot
  take back what it has queued, and one payload of 2 MB takes 16 s at 1 Mbit/s. The pages of snapshots are not throttled.
- **Cost:** after such a delay, a partition needs about 35 round trips to regain its full window. That was not measured.
