# Orphans from 0.1.0 get tasks after the upgrade

- **Found by:** a review of deleted tests. On a new archive that 0.1.0 wrote, an orphan, two abandoned grandchildren and a scheduled workflow each got an activity.
- **Cause:** A background scan suspended these orphans. It came late, and 0.1.0 recorded neither abandoned children nor the starts of a schedule, so no command reached those.
- **Fix:** The scan's part is deleted. Such a run asks its ancestors before each task, as in 0.3.0. The answer is no longer cached for 200 ms.
- **Cost:** One call inside the site per ancestor and task, only for chains that 0.1.0 began before a lossy failover.
- **Test:** `FirstReleaseOrphansIT`. `UnreconciledReleaseIT` no longer waits for the scan.
