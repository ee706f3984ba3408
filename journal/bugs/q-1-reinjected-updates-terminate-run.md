# Re-injected updates overflowed one workflow task, and the run was terminated (q-1)

**Found by:** An independent tester (a model). Sixty stranded updates of 100 KB arrived before a worker polled.

**Cause:** Re-injection admitted all of them, one task carried them, and its completion exceeded the message size. The server terminates a run for that.

**Fix:** An update waits for the one before it, as a signal does, so each has a task of its own. Counting bytes would not do, because the size of the results is
unknown. A refused close and a reopening still put several into one task. If that task is too large, the later half is dropped and reported, and the run continues.

**Test:** `HeldInputScenarioTest.eachUpdateGetsATaskOfItsOwn`, `ReinjectionTest.oversizedTaskOfAReopenedRunDropsUpdatesInsteadOfTheRun`.

**Cost:** One workflow task and one pass per update. A pass that only resumes reads one page, so the work stays linear.
