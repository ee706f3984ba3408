# Simulator seeds that failed on commit c5f5a2ec

**Found by** 11,000 new seeds of `anabranch simulate`. All that failed pass on commit 4accbdb8, but a seed replays another execution after most changes, so that alone proves no fix.

| Seeds | Failure | State |
| --- | --- | --- |
| 58, such as 3004167 | `StateFoldInvariant` | The purged details of seed 257: 3004167 passes on c5f5a2ec with only the invariant of 12b90a67. The other 57 numbers were not kept |
| 3005823, 3009747, 3012858, 3014634 | `SingleEffectInvariant` | The false alarm of seed 2226150: all four pass on c5f5a2ec with only the invariant of 7fb0586c |
| 3009883 | `SavedStepInvariant`: after three failovers, a site starts another attempt of a step whose failure it stores on a losing branch | [Fixed](seed-3009883-failure-on-two-losing-branches.md) |
| 3002567, from an earlier run, also on 79a3f5e0 | `PartialOutage`: a restarted site had not caught up when the active site was lost, and no write succeeded for 90 s | The simulator's error. A sync of an earlier stall blocked the restarted site from 32 s to 47 s, so the outage at 39 s was a second failure. Commit b2534f4f waits for such syncs. With it alone, the same execution passes on 79a3f5e0 |
