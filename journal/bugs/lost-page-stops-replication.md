# A lost page stopped the replication of its partition

- **Found by** a tester, a model, who zeroed a page file on all three replicas of the active site while its links were cut.
- **Cause.** The origin log refers to transitions, and is shipped in order. Packing had moved unshipped ones to pages, so the loss of one page stopped every later entry of the namespace in that partition.
- **Fix.** A transition stays a row until it is confirmed or stored at all sites. A site that still lacks a lost one gets it from the site that has it (R6).
- **Options.** Waiting for all sites would stop packing for as long as one is down. Confirmation alone would never pack a workflow with a stranded transition. Skipping the lost entry would break R5.
- **Test.** `PageDamageTest.lostHistoryThatNoStandbyHasStopsNoOtherWorkflow`, which was expected to fail, and `lostHistoryThatOneStandbyHasReachesTheOther`.
- **Cost.** A site without a reachable standby does not pack. The last step before a packing is often not yet confirmed, and waits for the next one.
- **What remains.** A snapshot for a new or replaced site reads every history, and needs a source that has the lost one.
- **Why the simulator and `check` missed it.** Their page faults leave an intact replica.
