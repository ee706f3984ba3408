# branches-2, leads-2: a site's death during a snapshot stops replication

- **Found by:** two independent testers (models), branches and leads.
- **Showed as:** the source of a snapshot died. The receiver later extended a transition from one of its pages, and the other survivor
  stored nothing more of that partition, for good. Before that, the survivors had different histories and reported no lag.
- **Cause:** each page went into the history trees, but the watermarks moved only with the last. A site serves only what is below them.
- **Fix:** `StagedSnapshots` keeps the compressed pages in a table of their own, and applies them when the last has arrived. That
  needs no other site, and resumes after a change of leader. A site sends no snapshot while it applies one.
- **Rejected:** fetching a missing parent from the sender, which leaves the sites different for workflows that nobody writes to; and
  relaying the transitions above the watermarks, which needs a second kind of progress between every pair of sites.
- **Test:** `InterruptedSnapshotTest` kills the source and retires it. The script of branches-2 waits until the receiver shows a part of
  the snapshot and then kills the source; no part is visible now before all pages have arrived, so its precondition is unreachable.
- **Cost:** transfer and application no longer overlap, each page is written once more, and the receiver needs disk space for the
  compressed snapshot. The pages of an abandoned transfer stay until the next transfer or the deletion of the namespace. A transfer that is
  in progress during the upgrade starts again. One from release 0.1.0 is still applied page by page.
