# Backlog counts and the console omitted partitions without saying so

- **Found by:** a tester (a model), as console-1 to console-3.
- **Showed as:** with two of three nodes down, a backlog of 121 fell to 63, and then the console said that no queue has waiting tasks. An autoscaler reads the same count.
  A lagging standby, and a site without the namespace, showed an empty list without a note.
- **Cause:** the count summed the nodes that answered. Nothing checked that their partitions were all partitions, or that a new leader had finished its count.
- **Fix:** each node names the partitions that it has counted. `SiteQuery` repeats the query for 3 s until each is named once, and then fails with `UNAVAILABLE`.
  The list checks that the site stores the namespace, and the console's page has the "Incomplete" notes of the Workflows page.
- **Options:** a partial count with a flag has no field in Temporal's response, so KEDA would scale on it.
- **Tests:** `QueueStatisticsTest.countWithoutAQuorumIsCompleteOrRefused` and `listWithoutAQuorumIsRefusedAndPollersAreStillDescribed`.
- **Cost:** no backlog figure while one partition is down. A node of release 0.4.0 names no partitions, so the check begins when a site's last node is upgraded.
- **Why the simulator missed it:** it checks the counts of each node, and no invariant reads this call.
