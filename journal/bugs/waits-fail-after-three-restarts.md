# A fast rolling restart fails waits of the Go and Java SDKs

- **Found by:** a model, with clients of four SDKs on a site of three nodes, and 12 s between one node's start and the next one's stop
- **Symptom:** In three runs, 4 of 18 long Go workflows had an update wait end with `DEADLINE_EXCEEDED`, and 2 of 18 Java ones had a wait end with `UNAVAILABLE`.
- **Likely cause:** The retry of a wait can reach the node that stops next, and waits there for 20 s anew. After three stops, the SDK's minute for retries is over.
- **Fix:** None tried. Shorter waits, as for [Core clients](core-waits-fail-after-two-cuts.md), or an empty response at shutdown would end the retries.
- **Test:** `LongPollDurationTest.waitThatThreeRestartsInterruptEndsWithinTheDeadline`, an expected failure. It checks the wait's duration, and restarts no node.
