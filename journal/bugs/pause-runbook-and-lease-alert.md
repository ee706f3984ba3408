# user-2, user-3 and user-6: a pause missed runs, a runbook missed paused runs, and an alert fired for good

- **Found by** an independent tester (a model), following the manual.

| Row | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| user-2 | `workflow pause --query` reported success, and five workflows that continued as new kept running | It paged from the newest run, so a successor lay behind the cursor | It pages from the oldest run | `PauseCommandTest` checks only the order |
| user-3 | After "Withdraw a faulty build", a paused workflow captured a payment on that build | The queries selected only `Running` | They select `Paused` too | None: the fault was in the manual |
| user-6 | `AnabranchLeaseLost` fired in a healthy deployment of one site | The gauge existed although that site needs no lease | Such a deployment does not have the gauge | `LeaseMetricTest` |

- **Options.** For user-2, repeating the pass until it pauses nothing reads every match several times.
- **Why the checks missed them.** No test runs that command on more than one page, follows that procedure or evaluates the alert rules.
- **Cost.** The pause also includes matching runs that start during it, and ignores the query's own order.
