# A batch read `Completed` although its resets or deletions had rolled back

- **Found by:** an independent tester (a model)
- **Cause:** The batch counted a call when it returned. Its own record survived the failover, and these operations are not re-injected.
- **Fix:** Such a target stays pending until a transition with its effect is confirmed (`EffectConfirmations`). The target stores that transition's ID,
  because the tip of a busy workflow is never confirmed while replication lags. A step under another failover version applies the operation again.
- **Test:** `BatchEffectTest.batchRepeatsTheOperationsThatRolledBack` and `batchCompletesOnceItsResetsAreConfirmed`
- **Cost:** One more call for each run and a round trip between sites for each page. While replication lags, a page takes as long as the lag.
  A job from before format version 3 does not wait, and neither does a namespace without a standby that can confirm.
