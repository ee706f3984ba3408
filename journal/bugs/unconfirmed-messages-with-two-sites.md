# A namespace of two sites sends unconfirmed messages while its standby has no lease (open)

**Found by:** A model, with the fix of branches-6.

**Cause:** Nothing can be confirmed while the only standby is detached or joining, so messages between workflows do not wait. If that
standby takes over before it has caught up, a message can outlive its cause: a parent keeps the result of a child whose close rolled back.

**Options, on paper only:**

| Option | Result |
| --- | --- |
| Wait for the standby | After the loss of either site, no child starts or reports until an operator retires that site |
| Refuse the failover until the standby has caught up | If the active site is lost, the namespace is down for good, since a site can be retired only after a failover. A command that overrides the refusal has the same anomaly |

A namespace of three sites always has a second site to confirm, or no lease.

**Test:** `RolledBackCloseTest.resultDoesNotSurviveItsCloseAfterAFailoverToAStandbyThatHadNoLease` is expected to fail.
