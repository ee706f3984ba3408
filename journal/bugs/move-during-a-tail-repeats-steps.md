# A further failover while a stranded tail arrived repeated saved steps

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After a forced failover from east to central, east returned on a slow link, and the operator moved the namespace gracefully to west.
  West ran all 36 remaining steps again, whose results arrived 15 s later. Release 0.4.0 repeated 5, one per workflow.
- **Cause.** Two conditions for the wait named the current version. A run followed a losing branch only if its last salvage or re-injection was under that version.
  And a tail counted as stranded only beyond the watermarks of the latest activation, which include the part that has arrived.
  In 0.4.0 the next stranded signal restored the first condition. The [fetch ahead of the log](../live-steps-in-a-rollback.md) leaves no such signal, and its outcomes are not replicated.
- **Fix.** A run awaits outcomes from every arriving tail below the version of its last salvage or re-injection. A tail begins at the watermarks of the first activation after its version. The next site then fetches the outcomes itself.
- **Test.** `PartialTailTest.stepWaitsForItsOutcomeAfterAFurtherFailover`, with a graceful and a forced failover. Both repeat a step without the fix.
- **Cost.** If the old site dies with a part of its tail delivered, such runs wait for it for up to 5 minutes under later versions too.
- **Why it was missed.** No test had a second failover during the transfer of a tail, and the tails of the random runs arrive in one or two segments.
