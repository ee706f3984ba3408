# K2: a recovered site omits a stranded tail that it had shown

- **Found by:** the review in `../restarts.md`.
- **Showed as:** a wiped standby served a shorter history, without a rollback record, while the tail's source was unreachable.
- **Cause:** its recovery skipped a site that did not answer. Waiting would have kept it from confirming whenever an old active site is dead.
- **Fix:** the recovery still ends, but `TailRecovery` keeps refusing reads until the active site awaits no tail from before the loss.
- **Test:** `ShownTailTest`.
- **Second fix:** an active site must serve, so such a site is no failover target while a site with complete data has a lease. If it takes over anyway,
  it first fetches the tails of every site that answers. With three sites, that is the tail's source whenever the active site is gone.
  The simulator now reverts a site's disks also when trees are forked, unless that destroys one of the site's rollback records.
- **Third fix:** if the active site lost its disks too while the tail's source was down, such a site took over without the tail. Its activation now waits
  for that source, until it returns or is retired. `siteThatBecomesActiveServesNoShorterHistory` was an expected failure, and now asserts the wait and the tail.
- **Remaining:** from the code, a site that is selected before it has caught up, or that stays active on undetected disk copies, fetches only the tails of the sites
  that answer. A wait there would stop the namespace whenever the active site restarts while an earlier one is dead. The guarantees exclude this case.
- **Cost:** a standby that restarts while an earlier active site is down serves no reads and is no failover target until that site returns or is retired.
  If the active site then loses its disks, the namespace serves nothing for as long.
