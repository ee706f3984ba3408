# A stranded signal reopens a run after a termination that named it

- **Found by:** a tester (a model), as control-12.
- **Showed as:** the termination of a completed run by its ID got `NOT_FOUND`, and a stranded signal then reopened the run.
- **Cause:** one condition both kept that answer and omitted the stop marker.
- **Fix:** `AnswerCheck` writes the marker, and keeps the answer.
- **Test:** `StopMarkerTest.terminationThatNamesAClosedRunKeepsItClosed`.
- **Cost:** one transition for such a request while a lag window is open.
- **Why the simulator missed it:** `StoppedWorkflowInvariant` covers acknowledged stops, and this one is refused.
