# Retention removed an undelivered late signal (branches-7, sites-5)

**Found by:** Two independent testers (models), branches and sites. A late signal left `rollback late-signals` at all sites,
with its payload, when retention deleted the closed run that had recorded it.

**Cause:** `TransitionPurge` deleted the late-signal row of every winning transition before the purge boundary. Two siblings:
`InputExpiry` deleted the occurrence without which the row does not count, and a snapshot carried no row from before a
boundary.

**Fix:** The row and its occurrence stay until a delivery is itself before the purge boundary, so that it cannot lose.
`PurgedHistory` carries the late signals.

**Test:** `LateSignalRetentionTest`.

**Cost:** A purge reads the occurrences of each re-injected input. A workflow ID with over 4 MiB of late signals before the
boundary keeps the rows of its deleted runs, because a boundary must fit in one frame. They are freed at the first deletion
after the delivery.
