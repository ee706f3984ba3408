# f-2: a restart within 30 s of another site's silent failure

- **Found by** an independent tester (a model), in the fix of storage-2.
- **Symptom.** With sites of one node, the global group waited for the silent site, no site had a lease, and `describe` named no awaited node.
- **Cause.** A silent site is excluded only after 30 s, and `describe` asked for waits only if a partition was unavailable.
- **Fix.** A silent voter is excluded after 3 s, whatever its site does. That precedes the detachment of the site. `describe` also asks when the site cannot confirm its role.
- **Tests.** `AwaitedNodeTest`: `keepsLeaseIfOneSiteRestartsSoonAfterAnotherWentSilent` and `namesTheNodeThatOnlyTheGlobalGroupWaitsFor`.
- **Cost.** A site that was cut off for 3 s, instead of 30 s, cannot replace another that fails before the cut ends. Leases continue, but no failover
  completes until the failed site starts. The two cases exclude each other; see `journal/old-disks.md`.
- **Rejected on paper.** An exclusion that expires would allow both cases, but only for restarts that are shorter than its term, and would delay the failover by as much.
