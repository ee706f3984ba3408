# A second cancellation at the new site vanished when the stranded tail arrived

- **Found by:** an independent tester (a model)
- **Symptom:** A run had a cancellation request, and the start of its successor was stranded. The new site acknowledged another cancellation. The tail then extended the branch, and the successor had no request.
- **Cause:** Cancelling a run that already has a request wrote nothing.
- **Fix:** It claims the failover version, so the tail loses.
- **Test:** `RetriedCancelTest.runThatGotASecondCancelIsNotReplacedByTheTail`
- **Cost:** At most one transition per workflow and failover. The workflow's stranded events roll back, as for any other write.
