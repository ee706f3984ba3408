# A cancellation removes a stranded workflow, and its cleanup never runs

- **Found by:** a review of the shipment runs (a model), as cancel-1: 6 of 45 stranded starts, each of which had booked a carrier.
- **Showed as:** a cancellation by workflow ID succeeded at the new site, which had no run. When the old site returned, the run was rolled back without having seen the request.
- **Cause:** a cancellation was a stop like a termination, so it wrote a stop marker on an unknown workflow. A termination asks for no cleanup, but a cancellation does.
- **Fix:** a cancellation has no exception from the [rule for unknown workflows](write-to-an-unknown-workflow.md). A client or a batch gets `UNAVAILABLE`, and a workflow's request stays in its outbox.
- **Options:** storing the request and applying it when the tail arrives needs a transition, which is what makes the tail lose.
- **Tests:** `UnknownWorkflowTest.cancellationReachesAStrandedStartOnceItArrives` and `cancellationByAWorkflowWaitsForTheStrandedStart`.
  `StopMarkerTest` and `ControlOperationTest` had asserted the rollback, and now assert it only for terminations and deletions.
- **Cost in availability:** while the old site is away, a cancellation by workflow ID fails for every ID that has no open run and that the new site has not written to, also if nothing is stranded.
  One that names the closed run or its chain succeeds. A termination still ends the ID at once.
- **Why the simulator missed it:** the behavior was intended.
