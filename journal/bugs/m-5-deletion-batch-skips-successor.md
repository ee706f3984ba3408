# A deletion batch left running the workflows that continued as new

- **Found by:** an independent tester (a model)
- **Symptom:** A deletion whose query had no status completed 6 of 6 runs, and three of the workflows kept running.
- **Cause:** If both the run that was open at the cutoff and its open successor matched, `BatchTargets` selected only the former.
- **Fix:** A deletion selects both.
- **Test:** `BatchSuccessorTest.deletionWithoutAStatusFilterDeletesARunAndItsOpenSuccessor`
- **Cost:** Such a workflow counts as two operations, so a page can have twice as many calls.
