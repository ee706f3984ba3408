# Replication stopped if every frame took 3 s

- **Found by** a review of changed tests (a model).
- **Cause.** A watermark exchange timed out after 3 s, and shipping starts only after one has succeeded. The timeout was both the failure detector and a limit on the round trip.
- **Fix.** `CallTimeouts`. An overdue exchange still marks the site as unreachable, but its call stays open for a minute. Its response, however late, measures the round trip, and both timeouts grow by twice that.
- **Rejected on paper.** Doubling the timeout after each failure. A dead site would then also have a long timeout, which delays the reports of lag and the first exchange after its return.
- **Tests.** `ControlOperationTest.isAnsweredIfEachFrameOfReplicationTakesThreeSeconds`, formerly an expected failure, and `standbysLagByTheDelayOfEachFrame`, with up to 25 s in each direction.
- **Remaining.** A TCP connection that delivers no byte for 5 s still counts as cut. A queue delays frames without such a silence.
