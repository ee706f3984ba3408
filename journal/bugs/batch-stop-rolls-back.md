# The stop of a batch was lost in a failover

- **Found by:** a model, from the code
- **Symptom:** The new site ran a batch to its end although the old site had acknowledged its stop and had returned.
- **Cause:** The stop was only a change of the job's state, so it rolled back with its branch.
- **Fix:** It is an input (format version 3). Re-injection stops the batch, or lists the stop as dropped if the batch has ended. Until the
  old site returns, the new one cannot know of the stop.
- **Test:** `BatchScenarioTest.strandedStopEndsTheBatchWhenItArrives`
