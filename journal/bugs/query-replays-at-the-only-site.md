# In a namespace of one site, a query sometimes made a Java worker replay its cached run

- **Found by** the Java SDK's `MutableSideEffectReplayTest.replayHistoryWrittenWithoutEviction`. It failed 12 of 60 times here, 23 of 60 on 0.4.0, and never on Temporal's development server.
- **Symptom.** A query returned `1,2` instead of `1,1,2`. The SDK replays a skipped `mutableSideEffect` wrongly unless a flag is set, which it is not by default. The test requires that no replay happens.
- **Cause.** A sticky query task has the history while a site can lack the last event. The log's committed position advances in a loop task after the commit, so the only site could seem to lack it.
  In an instrumented build, 3 of 40 runs failed, and exactly 3 query tasks took that path.
- **Fix.** A namespace of one site skips that condition.
- **Test.** None in this repository. The SDK's test passed 120 of 120 times afterwards. Two simulator tests and two tests of a real node with raw calls did not produce the order, and were not kept.
- **Remains.** With several sites, a query within a round trip of a workflow task still has the history, on purpose. The SDK's replay can then differ, as after any eviction.
- **Cost.** None.
- **Why the simulator and `check` missed it.** A replay changes no answer of their workers.
