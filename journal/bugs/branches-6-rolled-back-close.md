# A close that rolled back took effect on a parent or child (branches-6, K10)

**Found by:** An independent tester (a model), branches. A parent's stranded close terminated its child, and a child's
stranded result completed it in its parent, although both closes lost. K10 is the same with a multi-site step behind the
result or a cancellation.

**Cause:** The messages left as soon as the close had committed at one site. Partitions replicate independently, so the
effect could win while its cause lost.

**Fix:** A child's result and a parent-close policy leave the outbox only once the sender's branch is confirmed (R9). So does
a reply that reports a child as closed. With multi-site steps, cancellations wait too. Not re-injecting such messages was
rejected on paper: a tail that extends its branch without a fork needs no re-injection, and a parent cannot take back a
result.

**Test:** `RolledBackCloseTest`. The three original scripts wait for the effect while replication is held, which can no
longer happen.

**Cost:** One round trip to the nearest standby for each child result and parent-close policy, or the replication lag if that
is longer. Later messages to the same workflow ID wait behind it. A namespace that cannot confirm anything without an
operator does not wait: its only standby has no lease, or a declaration is pending. Every parent would otherwise stop until
the site is retired. A forced failover back to such a stale site can still roll back a close that had an effect.
