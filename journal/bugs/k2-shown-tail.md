# K2: a recovered site omits a stranded tail that it had shown

- **Found by:** the review in `../restarts.md`.
- **Showed as:** a wiped standby served a shorter history, without a rollback record, while the tail's source was unreachable.
- **Cause:** its recovery skipped a site that did not answer. Waiting would have kept it from confirming whenever an old active site is dead.
- **Fix:** the recovery still ends, but `TailRecovery` keeps refusing reads until the active site awaits no tail from before the loss.
- **Test:** `ShownTailTest`.
- **Remaining:** a site that becomes active must serve, so it can still omit such a tail (an expected failure in that test). So can a standby whose active site fails during
  its recovery: refusing there would also stop the reads after every such failover. Both lag windows are reported as open.
- **Cost:** a standby that restarts while an earlier active site is down serves no reads until that site returns or is retired.
