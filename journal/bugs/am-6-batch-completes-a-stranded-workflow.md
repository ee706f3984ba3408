# A batch counted a named workflow as terminated while its start was stranded (partly fixed)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The batch reported one completed operation. The start then arrived, and the workflow ran.
- **Cause:** `BatchStep` counted every `NOT_FOUND` as completed.
- **Fix:** In an open lag window, a named execution that the site lacks counts as failed. Waiting would block the batch's later pages while a site is down.
- **Test:** `BatchEffectTest.namedWorkflowWhoseStartIsStrandedCountsAsFailed`
- **Cost:** One more read per named execution in that window. A run that is really gone counts as failed too, also if a repeated page of the same batch had deleted it.
- **Remains:** A workflow ID with an earlier closed run counts as completed (an expected failure in `BatchEffectTest`). By reading, the window is that of the batch's partition,
  which can close before that of the target.
