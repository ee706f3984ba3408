# H4: a failover selects a site that cannot activate

- **Found by:** a note of an earlier review, and an independent tester (a model), sites.
- **Showed as:** a graceful failover to a site that was still catching up succeeded, and no site accepted writes.
- **Cause:** the coordinator asked only the source for its lag.
- **Fix:** it also waits until each partition of the target has recovered, and refuses after the timeout. Automatic failover prefers a
  site that has caught up, and a snapshot whose source has died leaves nothing in the receiver's trees (see the entries for H1 and branches-2).
- **Test:** `DirectoryCommandTest.gracefulFailoverToASiteThatIsCatchingUpIsRefused`. The automatic case was not reproduced:
  `UnattendedFailoverTest.failoverAvoidsTheReceiverOfADeadSitesSnapshot` passes without a further change.
- **Cost:** one more round trip before a graceful failover.
