# An update whose retry took effect was reported as dropped (h-4)

**Found by:** A load with a checker, and diagnosed by an independent tester (a model). In all five cases of two records of that load, a
client had repeated an update without a run ID, and the retry had reached another chain of the workflow ID.

**Cause:** An update's input ID contains its chain, so the lost attempt and the retry were two inputs. The first was dropped with its chain.

**Fix:** The reports look for the update ID in the other chains. If one has accepted the same name and arguments under a later
failover version, the outcome is `ACCEPTED`. That is derived at each read, because the retry can follow the re-injection. Once a purge has freed
either request, the update ID alone decides.

**Test:** `RetriedUpdateReportTest`.

**Cost:** A report seeks once for each chain of the workflow ID that has an update, for each dropped update. An equal update that a client
sends to a later chain on purpose counts as the retry. The counter of dropped inputs does not go down.

**Regression (k-2):** The first version also took the re-injected copy of an equal update of another chain for a retry, which hid a dropped
update (found by an independent tester, a model). The retry must have been first accepted under a later version:
`RepeatedUpdateTest.reinjectedUpdateIsNoRetryOfAnEqualUpdateOfTheNextChain`.

**Also fixed:** If a failback made the first attempt win and the retry lose, the retry was reported as dropped (a model saw it in a load with the checker).
An acceptance under an earlier version now counts too, unless the retry's own branch has it: that is an equal update of an earlier chain.
`RetriedUpdateReportTest.lostRetryIsAcceptedIfTheFirstAttemptWinsAfterAFailback` shows it.
