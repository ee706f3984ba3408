# Three more retries got `NOT_FOUND` around the arrival of a stranded tail

**Found by** a review (a model), and reproduced in the simulator.

| Case | Cause | Fix |
| --- | --- | --- |
| The tail arrived during an activity's report. The result was discarded, and the activity waited for its timeout | `StrandedRequest` judged the refusal by a later state than the one that had caused it | It uses the tip and the lag windows of the refusing decision, for all requests |
| The winner had terminated its run. A termination was refused, and then ended the run of a re-injected signal-with-start | Only a reopening counted as a way for a closed workflow ID to take a cancellation, termination or update | They get `UNAVAILABLE` while SDKs retry, as signals do |
| The same, after the lag window had closed and before the re-injection | Only signals were looked up on the losing branches | `UNAVAILABLE` while no run is open and inputs are pending |

**Tests:** `LagWindowRefusalTest.resultOfAStrandedActivityIsNotRefusedIfTheTailArrivesDuringTheCall` and `terminationOfARunThatAStrandedSignalStartsIsNotRefused`.

**Cost:** In the first 2 minutes of an open lag window, a termination or update of any closed run waits. Before, one that the new site had closed for good was refused at once.
