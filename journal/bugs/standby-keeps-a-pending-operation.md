# A standby kept a pending input for ever

**Found by:** `check --scenario failover --seed 16` in continuous integration, once. One standby reported one pending input for 180 s. Two more runs of that seed passed, and
no simulator seed had shown it. The cause was found by reading the code, so the test reproduces the symptom, and no log proves that this run had that cause.

**Cause:** A reset, a deletion or a replacing start has no receipt. Its retry on the winning branch writes a row of the request table instead, and the active site then deletes the pending
input without a record. A standby looked at its pending inputs again only after a transition with a receipt. The row also depended on two flags of the site's own tree, so sites could disagree on it.

**Effect:** No input was lost. The standby's status and alert stayed until the workflow's next input.

**Fix:** The row depends on the transition alone, and every transition that can account for an input makes the standby look again.

**Test:** `RolledBackOperationTest.standbyEndsItsReconciliationWhenTheRetryOfAnOperationWithoutAReceiptArrives`.

**Wrong guess:** The lags in the failure's message suggested that the site had become active. A standby reports lags too.
