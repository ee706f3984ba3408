# A message left its outbox before its effect was confirmed (c-3)

**Found by:** An independent tester (a model). With five sites and two of them lost, parents waited for children that no site
had, and signals between workflows were lost.

**Cause:** The sender removed a message once any second site stored its effect. With four or more sites, an activation quorum
can omit that site.

**Fix:** The sender waits for the confirmation of the effect (R9). `awaitSecondSite` is gone.

**Test:** `OutboxConfirmationTest`.

**Cost:** With four or more sites a message stays in the outbox until a majority has its effect. For `declare-lost`, see [backup-3](backup-3-parents-wait-for-lost-children.md).
