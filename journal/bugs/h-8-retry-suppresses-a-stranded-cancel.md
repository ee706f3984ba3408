# The retry of a stranded cancellation suppressed its re-injection

- **Found by** an independent tester (a model), record of requests.
- **Symptom.** A cancellation by run ID was stranded. The run continued as new at the new site, where the retry found it closed. The chain stayed open, and
  `rollback dropped-inputs` was empty.
- **Cause.** The record of a cancellation that finds its run closed (branches-9) has the request's input ID, so re-injection took it for the input.
- **Fix.** Such a record accounts only for a pending input of the same kind.
- **Test.** `RetriedCancelTest`.
- **Cost.** None.
