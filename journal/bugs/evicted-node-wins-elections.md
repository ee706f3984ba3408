# An evicted node won the elections after another node's death

- **Found by** a developer, a model, in [the full-size run](../full-size-run-0.5.0.md#what-it-found). An evicted node led 14 partitions for over 10 s, and had all calls over 1 s.
- **Symptom** in the simulator, with ten nodes: the evicted node won three of the dead node's five partitions that it stored. It kept them for 0.4 s with a slow disk or CPU, and for 3.0 to 3.8 s with a backlog of 400 ms. Ten seconds were not reproduced.
- **Cause.** Of two candidates with equal logs, the earlier in the list of voters wins, whether or not it is evicted. With one voter dead, the other cannot take over by itself.
  By the code, the handover then needs the slow node to open a session, to report, to commit the three entries that exclude the dead node, and to transfer.
- **Fix.** An evicted node starts no pre-election of a partition for up to four ticks, while another voter is live and not evicted. It votes as before. Only the time of a pre-election has changed, on which no safety rule depends.
  It does not wait if all other live voters are evicted, or once a candidate shows a shorter log.
- **Tests.** `EvictedNodeElectionTest.evictedNodeWinsNoElection` failed in all four cases. Its other election cases passed before too, and show that the two exceptions cause no wait. `DeferredCampaignTest` shows the end of the wait.
- **Cost.** An election can take one tick of 250 ms longer, if the serving node notices the failure first and must repeat its request. It takes 1 s longer if that node cannot campaign.
- **Limits.** An evicted node that alone has the last entries must win, and its handover is as slow as before. The metadata groups do not wait, because leases need them. The fix has not run on many machines.
- **Why the simulator missed it.** No test killed a node beside an evicted one in a site that is large enough to keep the eviction.
