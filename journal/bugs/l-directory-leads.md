# Leads about the directory and its quorums

**Found by:** Independent testers (models), mostly from the code.

| Lead | Result | Test |
| --- | --- | --- |
| A deletion by name at a stale site reported success for a namespace that was already deleted, and left its successor | Fixed: the name is resolved after a linearizable read | `StaleDirectoryTest.deletionByNameAppliesToTheLatestNamespaceOfThatName` |
| With five sites, a minority of two purged history once its logs had overflowed | Not reproduced as a loss. Requiring a majority was tried and reverted: `UnconfirmedDeletionTest` has this purge, and the history returns with the winning tail | That test |
| A global leader whose configuration lacked an added site dropped it from a namespace at a retirement | Fixed from the code: `SiteEditor.setRetired` keeps unknown sites | None |
| A window is reported as lost after its source is wiped, although its tail had arrived | Open. The directory does not know that a window has closed. A partition does, but a late directory could then hide a real loss | `StaleDirectoryTest.windowWhoseTailHasArrivedIsNotReportedAsLost`, expected to fail |
