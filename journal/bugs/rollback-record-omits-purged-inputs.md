# A rollback record omits the inputs of a run that came as a tombstone

`UnconfirmedDeletionTest` failed `RollbackReportInvariant` on 12 of seeds 1 to 20 at cdedf539, and its one seed passed at later commits.
The invariant was right: the manual says that the record lists the inputs of deleted runs.

Two of five sites purge a run, and keep the transitions that accepted an input. A third site then gets a snapshot, which has the purge
boundary and the rows of the request table, but not those transitions. If the winning tail arrives after the snapshot, the switch reads one
transition, the deletion, and its record has no input. If the tail arrives first, there is no switch. The seed chose the order.
The signal itself was always re-injected, because `BranchRepair` fetches it from a site that kept it.

`siteThatHasOnlyTheTombstoneReportsTheRolledBackInputs` forces the order by healing one site first. It failed before the fix.

| Option | Verdict |
| --- | --- |
| Send the kept transitions after the boundary | Not built. A switch can commit between the two |
| Send them before the boundary, or inside it | Not built. They would be rows outside any tree, or would not fit in a frame |
| Write a second record when `BranchRepair` fetches them | Not built. It would not commit with the switch (R8), and a later snapshot skips the repair |
| List them from the request table (`PurgedInputScan`) | Chosen. It commits with the switch, is paged like a long tail, and changes no stored format |

The request table has no signal names, so such a record has none. Until the repair has run, the outcome is `PENDING` instead of `EXPIRED`.
