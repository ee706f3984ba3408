# Simulator seeds that failed on commit c5f5a2ec

**Found by** 11,000 new seeds of `anabranch simulate`. All that failed pass on commit 4accbdb8, but a seed replays another execution after most changes, so that alone proves no fix.

| Seeds | Failure | State |
| --- | --- | --- |
| 58, such as 3004167 | `StateFoldInvariant` | Probably the purged details of seed 257, which that invariant now accepts. The states were not compared |
| 3005823, 3009747, 3012858, 3014634 | `SingleEffectInvariant` | Probably the false alarm of seed 2226150, which 7fb0586c corrected |
| 3009883 | `SavedStepInvariant`: after three failovers, a site starts another attempt of a step whose failure it stores on a losing branch | Not diagnosed. It is a known issue |
| 3002567, from an earlier run, also on 79a3f5e0 | `PartialOutage`: a restarted site had not caught up when the active site was lost, and no write succeeded for 90 s | Not diagnosed. It resembles the known wait after a standby's restart |
