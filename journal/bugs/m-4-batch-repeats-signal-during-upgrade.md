# Before format version 3, a repeated page signaled a continuing workflow again

- **Found by:** an independent tester (a model), during an upgrade. By reading, the [fix that follows chains](batch-skips-continued-workflow.md) caused it.
- **Symptom:** Workflows that continue as new after a signal got 5 signals each, while another target refused its signal for 5 s.
- **Cause:** Below version 3, a refused call repeats the whole page, and a request ID is derived from the run ID. Each repetition selected a new successor.
- **Fix:** In such a job, a successor gets the request ID of the run that was open at the cutoff. An earlier release derives the same ID for that run.
- **Rejected on paper:** Not following chains below version 3, which skips a workflow that continues before its page is read.
- **Test:** `BatchSuccessorTest.repeatedPageSignalsEachWorkflowOnceAtFormatVersion2`. Resets (`repeatedPageResetsEachWorkflowOnceAtFormatVersion2`) and cancellations take the same path.
- **Cost:** In such a job, one list call for each open target that is not the first run of its chain.
