# clients-8: an update got the result of another chain of runs

- **Found by** an independent tester (a model), clients.
- **Symptom.** Two chains of one workflow ID had the same update ID. A request that named the first chain got the second's result.
- **Cause.** `UpdateHandlers.admitOnce` looked the ID up in the current chain before anything checked the request's run IDs.
- **Fix.** Another first run ID gets `NOT_FOUND`, and a run ID of another chain gets that run's result.
- **Test.** `RepeatedUpdateTest.updateOfAnEarlierChainIsNotAnsweredByTheCurrentChain`.
