# A completed batch's total exceeded its completed and failed runs

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** The total was the first count of the query, which includes later runs and those that stop matching.
- **Fix:** A completed batch has the number of runs that it processed as its total.
- **Test:** `BatchSuccessorTest.totalOfACompletedBatchOmitsRunsThatStoppedMatching`
