# A forced failover selects a site whose catch-up ends without a tail

- **Found by** simulator seed 5001540 on commit f703b41a, as a failure of `PartialOutage`.
- **Symptom.** Central was catching up after a restart when an operator forced a failover to it. East, the source of an earlier failover, then failed. No site accepted writes, although west had complete data.
- **Cause.** The command is refused for a target that can lack a tail (`k2-shown-tail.md`), but a site knows that only when its catch-up ends. Here that was during the revocation, so the activation waited for east.
- **Fix.** If a third site can hold a tail, the coordinator repeats the check after the revocation. If the source has complete data and a lease, the attempt aborts, and the source gets a new version.
- **Failed attempt.** Refusing every target that is catching up. That also refused failovers that succeed because the third site answers.
- **Rejected.** Letting such a target activate without the tail, which can shorten a history that it has shown.
- **Test.** `ShownTailTest.forcedFailoverIsAbortedIfTheCatchUpOfItsTargetEndsWithoutATail`.
- **Second fix.** A target that did not answer that check was still selected. The attempt now records whether its target was catching up, and also aborts if such a target is silent.
  `forcedFailoverIsAbortedIfSuchATargetIsSilentAfterTheRevocation` was an expected failure. Aborting for every silent target was rejected: an operator could then force no failover to it.
- **Third fix.** A target that answered neither check still led to the wait. The attempt now also aborts if the target is silent and the source, with its lease and complete data, still awaits a tail.
  Only then can the target lack one. To force that failover, stop the source. `forcedFailoverIsAbortedIfSuchATargetAnswersNeitherCheck` was an expected failure.
- **Remaining.** From the code, a catch-up that ends in the round trip after the second check still leads to the wait. `describe` names the awaited site, and another forced failover ends it.
- **Cost.** Such a forced failover takes one more round trip, or 2 s if a partition of the target is silent. An aborted one has paused writes for about 6 s.
