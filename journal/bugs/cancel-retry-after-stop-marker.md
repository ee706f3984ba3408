# The retry of a cancellation reached a later run

- **Symptom.** In `check --scenario failover --seed 21`, a cancellation rolled back a stranded start, and its retry got `NOT_FOUND`. Had another run started, the retry would have cancelled it.
- **Cause.** A cancellation's request ID was stored only with its event. Three cases write a stop marker and no event:
  1. A client's cancellation finds no run while a lag window is open.
  2. A workflow's cancellation does so. Its sender repeats the message if the record of the reply is lost.
  3. A client's cancellation finds a run that has already been asked to cancel. This needs no failover.
- **Fix.** In those cases the marker's record has a call receipt, `InputIds.forStopMarker`. The handlers look it up together with the cancellation's input ID.
  It is written at most once per branch, because a second row of the same version would replace the first, and could then roll back.
- **Rejected.** An input record, as for a closed run. It names a chain of runs, which case 1 lacks, and a losing branch would report it.
- **Tests.** `StopMarkerTest` has cases 1 and 3. `BetweenWorkflowsTest` has the lookup of case 2; no test repeats such a message on a cluster.
