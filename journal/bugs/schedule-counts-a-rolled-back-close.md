# A schedule started a run beside one whose close had rolled back

**Found by** the audit (a model), twice in one record of real processes, under `Skip` and `BufferOne`. Two forced failovers had followed each other with replication held.

**Cause:** The schedule read the close, and then asked for the confirmation of the workflow. That confirms the tip that wins by then. A stranded tail
that reopened the run between the two calls was confirmed, and the stale close was recorded. A batch's `TargetCall` had the same sequence.

**Fix:** The job reads again after the confirmation, and needs the same close. A confirmed branch never loses, so a close that is read both
before and after it is on that branch.

**Test:** `ScheduleCloseRollbackTest` delays calls between nodes by 300 ms, and moves the switch across the schedule's polling cycle. Three of its eight
cases failed before the fix. The batch has no test of its own.

**Wrong guess:** that the confirmation waits for seconds, so that any switch during the lag would show the bug. In an open lag window it fails at once for a closed
run, so only the time between the two calls counts. Three tests built on that guess passed on the defective code.
