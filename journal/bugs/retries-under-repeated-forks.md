# Three retries got wrong answers under repeated forks

**Found by** a load with a checker. Its record is lost, so each symptom was reproduced from the code in `RepeatedForkTest`. The causes below give the same symptoms, but need not be those of that record.

| Symptom | Cause | State |
| --- | --- | --- |
| A cancellation was listed as dropped, and the run that had acknowledged its retry stayed open | Both attempts were lost, each in another chain. The record that dropped the first also accounted for the retry, which has the same input ID | Fixed. The input index keeps the origin of a dropped cancellation, and a later attempt is still re-injected |
| An update's retry got `NOT_FOUND` after the update had run | It named a run whose start had rolled back. Only the poll for a result followed the update to the run that had taken it | Fixed. The retry uses the same lookup |
| A saved result's retry got `NOT_FOUND` | The winner had salvaged the result, but the token is of the losing branch | Fixed, see below |

Before it refuses a report by token, the leader now also reads the losing branches that have the attempt. If one saved the same outcome, and the winner has a copy that
names that transition and step, the report is acknowledged. `RepeatedForkTest.retryOfASalvagedResultIsAcknowledged` and `retryOfASalvagedFailureIsAcknowledged` show it.
`WinningBranchDispatchInvariant` accepts that one case, and checks the copy's origin.

**Remains:** Until the salvage, the site cannot know whether the winner will schedule the step. The repeat then gets `NOT_FOUND`, as promise 4 says, and the result can be salvaged later.

**Cost:** A refused update that names a run reads that run. A refused report that a losing branch has saved reads the winner up to the salvage, or to its tip.
