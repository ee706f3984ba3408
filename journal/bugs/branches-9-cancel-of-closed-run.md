# A cancellation of a closed run vanished when the run was open again (branches-9, record-2, leads-9)

**Found by:** Three independent testers (models): branches, record and leads. A cancellation was acknowledged, the close then
rolled back or a stranded signal reopened the run, and the run continued. A stranded cancellation or override that preceded
the reopening signal was dropped.

**Cause:** Cancelling a closed run succeeded without a record. Re-injection decided each input alone.

**Fix:** Such a cancellation is an input with a record, which is not listed as dropped. A reopenable run keeps the
cancellations, updates and overrides that it refused, up to 128 and 2 MiB, and a reopening delivers them before the signal.

**Test:** `ReinjectionTest.cancelOfARunWhoseCloseRollsBackIsCarriedOver` and `reopenedRunGetsTheCancelThatFoundItClosed`.

**Cost:** One transition for each cancellation of a closed run. In a lag window that write makes the workflow's stranded tail
lose.
