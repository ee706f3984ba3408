# K4: an abandoned attempt took effect after a failover (partly fixed)

- **Found by** a model that read the journal.
- **Symptom.** A signal waited in a paused node of a standby. Its retry was refused at the active site. The standby became active, the node resumed, and the signal was delivered.
- **Cause.** Sites do not share their tables of refusals.
- **Fix.** A call carries the failover version that its node knew on arrival. If the leader's differs, the write takes effect only after its client has answered a probe.
- **Test.** `AttemptAcrossFailoverTest`. `AbandonedAttemptScenarioTest.refusedSignalDoesNotTakeEffectLongAfterOtherRefusals` is an expected failure.
- **Cost.** A write that waits through a failover takes one more round trip to the leader and one to the client.
- **Remains.** The node learns of the failover before it reads the attempt, as when the client's own connection delays it. An attempt outlasts its row in the table and
  15 minutes. An HTTP/2 proxy answers the probe itself. A probe of every write would cover the first two at one round trip per write. Nothing covers the third: gRPC's
  timeout is relative, so the server cannot tell an old attempt from a new one.
