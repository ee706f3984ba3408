# One call acted on two runs (leads-3)

**Found by:** An independent tester (a model), leads. After a lost reply, the router repeated a termination, deletion or
reset, which then also acted on the next run of the workflow ID.

**Cause:** These requests have no ID, or the engine looked for it only in the current run. The same held for a start, a
cancellation without a request ID, the activity controls, the versioning override and reports by activity ID.

**Fix:** A request without an ID stores the router's call ID and its result in its transition. The input index has them, also
after a purge, and a repetition gets that result. A reset, and the repetition of a start, search all runs of the winning
branch for the request ID. Returning `UNAVAILABLE` instead of repeating would only have moved the repetition into the SDK.

**Test:** `RepeatedCallScenarioTest`.

**Cost:** One index row for each such call, heartbeats by activity ID included. A reset reads the run rows of its workflow
ID. A site of release 0.2.0 stores the call ID without indexing it. An SDK's own retry of a request without an ID is still a
second call.
