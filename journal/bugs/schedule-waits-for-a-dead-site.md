# A schedule starts nothing until a dead site returns

- **Found by:** a tester (a model), as control-10: 0 actions in 45 s at an interval of 5 s.
- **Showed as:** the close of a scheduled workflow arrived after its version was fenced, in a partial tail or after a second failover. Every step of the schedule then failed.
- **Cause:** a schedule acts only on a confirmed close. Only a descendant confirms such a close, and the site [writes none to an unknown workflow](write-to-an-unknown-workflow.md).
- **Fix:** the schedule asks for an exception while a site is detached and a standby is current. The claim makes the dead site's tail of that workflow ID lose, which is reported.
  The ID contains its scheduled time, so a client's start of it is improbable, and the stall was certain.
- **Options:** an exception without conditions, and one on the detachment alone, failed `reopenedRunStillBlocksTheNextAction`. There the tail is about to arrive with a signal, and no claim can be confirmed before it.
- **Test:** `ScheduleCloseRollbackTest.closeThatArrivesAfterASecondFailoverDoesNotWaitForTheDeadSite`.
- **Cost:** the schedule still waits while the earlier site has a lease but its replication is cut. A batch waits for such a target in either case.
- **Why the simulator missed it:** it checks the progress of schedules only after all faults are healed.
