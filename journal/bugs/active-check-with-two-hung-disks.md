# `/active` passes while two of three disks hang (no change)

- **Found by** an independent tester (a model), as a lead.
- **Checked** in the simulator, with syncs of 15 s on two of a site's three nodes, both with and without the metadata leader among them.
- **A replicated namespace.** Each lease renewal needs a commit of the site's metadata. The check fails on all nodes within 6 s, and passes again only for the 5 s after a commit.
- **A namespace that needs no lease.** The check keeps passing, as documented: the site is active, and no other site can be. Calls time out at every node alike,
  so a balancer would have no better target.
