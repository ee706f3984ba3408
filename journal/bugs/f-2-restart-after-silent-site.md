# f-2: a restart within 30 s of another site's silent failure

- **Found by** an independent tester (a model), in the fix of storage-2.
- **Symptom.** With sites of one node, the global group waited for the silent site, no site had a lease, and `describe` named no awaited node.
- **Cause.** A silent site is excluded only after 30 s, and `describe` asked for waits only if a partition was unavailable.
- **Fix.** In part: `describe` also asks when the site cannot confirm its role (`AwaitedNodeTest.namesTheNodeThatOnlyTheGlobalGroupWaitsFor`).
- **Open.** The wait remains (`keepsLeaseIfOneSiteRestartsSoonAfterAnotherWentSilent`, expected to fail). A shorter `SILENT_SITE_TICKS` was not tried. It would
  instead stop a site that was only cut off from replacing one that fails meanwhile; see `journal/old-disks.md`.
