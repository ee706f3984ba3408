# A workflow with short steps or short runs cannot be queried

- **Found by:** a tester (a model), as programs-2 and programs-3.
- **Showed as:** every query timed out, for a Python workflow with steps of 30 ms, and for a workflow whose runs have one task.
- **Cause:** a workflow task carried a query only in one phase of its wait, and only for the run that the query had read. A query that awaited a confirmation, or the task of a run that then continued as new, read the run again and found it changed.
- **Fix:** every workflow task that starts while the query waits carries it, also that of a later run if the query names none. So the change that outdates a read answers the query.
- **Options:** a limit on the waits for confirmation would fall back to the same workflow task, only later.
- **Tests:** `MovingTargetTest.coreWorkerAnswersAQueryBetweenShortSteps` and `queryTravelsWithTheFirstTaskOfTheNextRun`.
- **Cost:** none found.
- **Why the simulator missed it:** it bounds no query's duration.
