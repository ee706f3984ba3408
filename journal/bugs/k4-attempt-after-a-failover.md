# K4: an abandoned attempt took effect after a failover (fixed)

- **Found by** a model that read the journal.
- **Symptom.** A signal waited in a paused node of a standby. Its retry was refused at the active site. The standby became active, the node resumed, and the signal was delivered.
- **Cause.** Sites do not share their tables of refusals.
- **First fix.** A call carried the failover version that its node knew on arrival, and was probed if the leader's differed. That missed an attempt that the node read after it had
  learned of the failover. A second gap, W21: a displaced refusal was forgotten after 15 minutes.
- **Fix.** A call carries [a checkpoint that provably precedes its sending](../refusals-after-retries.md#which-calls-to-probe). No time limit remains.
- **Test.** `AttemptAcrossFailoverTest` and `AbandonedAttemptScenarioTest`.
- **Real processes.** A raw HTTP/2 client held a signal through its retry's refusal and a graceful failover, and cancelled it 500 ms after sending it. Release 0.3.0 delivered
  the signal. The fix sent a ping and did not. The cost of the probes under load was not measured.
- **Remains, as a limit of the design.** An HTTP/2 proxy answers the probe itself. gRPC's timeout is relative, so the server cannot then tell an old attempt from a new one.
