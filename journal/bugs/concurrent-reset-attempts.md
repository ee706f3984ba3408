# Two attempts of one reset both took effect

- **Found by:** a model's run of a tester's load with faults: 1 of 12 resets created two runs
- **Cause:** Each attempt searched for its request ID before either had decided. Another start came between the two decisions, so the second did not
  find the ID in the current run either.
- **Fix:** A reset is repeated from its search if a start or another reset has come since.
- **Test:** `RepeatedUpdateTest.concurrentAttemptsOfAResetApplyOnceAlthoughAnotherResetIsBetweenThem`
- **Cost:** Concurrent resets of one workflow ID read its history again.
