# A forced failover selects a site whose catch-up ends without a tail

- **Found by** simulator seed 5001540 on commit f703b41a, as a failure of `PartialOutage`.
- **Symptom.** Central was catching up after a restart when an operator forced a failover to it. East, the source of an earlier failover, then failed. No site accepted writes, although west had complete data.
- **Cause.** The command is refused for a target that can lack a tail (`k2-shown-tail.md`), but a site knows that only when its catch-up ends. Here that was during the revocation, so the activation waited for east.
- **State.** Open. The coordinator could repeat the check after the revocation, and abort the attempt if the source has complete data and a lease.
- **Failed attempt.** Refusing every target that is catching up. That also refused failovers that succeed because the third site answers.
- **Rejected.** Letting such a target activate without the tail, which can shorten a history that it has shown.
- **Test.** `ShownTailTest.forcedFailoverIsAbortedIfTheCatchUpOfItsTargetEndsWithoutATail`, marked as expected to fail.
