# Scheduled orphans from 0.1.0 ran on

- **Found by:** a review of the fix in `orphans-of-the-first-release.md`. On a new archive that 0.1.0 wrote, five orphans each got an activity: those of a trigger, a backfill and
  `AllowAll`, one that had continued as new without `TemporalScheduledById`, and one whose schedule the winning branch had created with another request ID.
- **Cause:** `ScheduledRunCheck` exempted the first three, although 0.1.0 stores every start in the schedule's progress and today's release terminates such orphans.
  The schedule's ID came from the current run's search attributes, and the start's request ID from the winning branch's schedule.
- **Fix:** No exemption. The request ID derives from each branch's own schedule. The chain's first event names the schedule (`ScheduledChains`), and the form of the request ID,
  which every run keeps, selects the chains to read. The start's identity was the first guess, but a continue-as-new clears it.
- **What no data decides:** 0.1.0 wrote nothing about a rollback into the orphan. The only difference between an orphan and a legitimate abandoned child is whether the parent's
  winning branch has the start. Once the parent's run is deleted, the two leave equal rows. The archive has one of each, and both must run, because terminating a legitimate
  workflow loses data. An upgrade step lists the candidates. The same holds for a schedule's deleted run.
- **Rejected:** A chain without the attribute whose first run is deleted names no schedule. Its request ID is a hash, so only a scan of every workflow of the namespace, before
  each task of each such chain, could find a schedule that still has the losing branch. The upgrade step covers it.
- **Cost:** Two local reads per task, only for scheduled chains that 0.1.0 began before a lossy failover.
- **Test:** `FirstReleaseScheduledOrphansIT`, which also runs the queries of the upgrade step.
