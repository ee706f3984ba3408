# Replication stopped if every frame took 3 s

- **Found by** a review of changed tests (a model).
- **Cause.** A watermark exchange timed out after 3 s, and shipping starts only after one has succeeded. The timeout was both the failure detector and a limit on the round trip.
- **Fix.** `CallTimeouts`. After an exchange has timed out, one empty probe with a timeout of a minute measures the round trip, and both timeouts grow by twice that.
- **Rejected.** Keeping each overdue exchange open for a minute, and adding every round trip to the timeouts (7670a24e). It failed `ReplicationPriorityTest` and `LastSiteTest`. One probable cause: only a call that times out makes the router search for another leader.
- **Rejected on paper.** Doubling the timeout after each failure. A dead site would then also have a long timeout, which delays the reports of lag and the first exchange after its return.
- **Tests.** `ControlOperationTest.isAnsweredIfEachFrameOfReplicationTakesThreeSeconds`, formerly an expected failure, and `standbysLagByTheDelayOfEachFrame`, with up to 25 s in each direction.
- **Remaining.** A TCP connection that delivers no byte for 5 s still counts as cut. A queue delays frames without such a silence.
