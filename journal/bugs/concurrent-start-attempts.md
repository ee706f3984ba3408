# Two attempts of one start both took effect

- **Found by:** a model, from the code, as the sibling of [the same bug in resets](concurrent-reset-attempts.md)
- **Symptom:** In the simulator, 24 attempts of 4 terminating starts that a node had to repeat created 9 runs.
- **Cause:** A repeated attempt searched for its request ID, and decided later. Another attempt and another start came in between.
- **Fix:** `StartSearch` remembers the last start that it covered. If that has changed at the decision, the node searches again. This covers
  starts, update-with-start, standalone activities and resets.
- **Test:** `RetriedStartTest`
- **Cost:** Concurrent repeated starts of one workflow ID search again.
- **As in Temporal:** the first attempt of a call recognizes only the request of the current chain.
