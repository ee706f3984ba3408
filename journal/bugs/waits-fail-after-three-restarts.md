# A fast rolling restart failed waits of the Go and Java SDKs

- **Found by:** a model, with clients of four SDKs on a site of three nodes, and 12 s between one node's start and the next one's stop
- **Symptom:** In three runs, 4 of 18 long Go workflows had an update wait end with `DEADLINE_EXCEEDED`, and 2 of 18 Java ones had a wait end with `UNAVAILABLE`.
- **Cause:** The retry of a wait can reach the node that stops next, and waited there for 20 s anew. After three stops, the SDK's minute for retries was over.
- **Fix:** A wait lasts 10 s. It then ends between any two stops that are further apart, and survives three that are closer.
- **Rejected:** An empty response at shutdown. It does not cover a node that is killed, or a balancer that closes connections.
- **Test:** `RollingRestartWaitTest`, of which two cases failed before, and `LongPollDurationTest`.
- **Rerun:** A Go client's only node was restarted three times. Its waits for an update and a result had failed after 60 and 65 s, and now lasted until the caller's deadline of 100 s. Java was not run again.
- **Cost:** A waiting Go or Java client makes twice as many calls.
