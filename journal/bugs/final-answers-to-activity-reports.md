# Answers to reports on activities were not final (K1, J2, record-6, record-9, seed 91001934)

- **Found by** independent testers (models) on real processes, by the full-scale run, and by a new simulator seed.
- **Symptoms.**
  - K1, J2: the repeat of a result that only a losing branch stored got OK, and the step then ran again.
  - Seed 91001934: the same, although the winner had closed and deleted the run. `canSalvageStep` took any open run as able to use a result that has an input key.
  - record-6: the retry of a stranded result got `NOT_FOUND`, and the result was salvaged when the tail arrived.
  - record-9: after a failback, the repeat of a lost result got OK although the winner had another result.
- **Cause.** Three pieces of code each guessed the future. One acknowledged what *could* be salvaged. One refused once the site had written to the workflow, or after 2 minutes,
  without regard to salvage. One searched the winner only after the lost outcome's ID, where an outcome of a lower version is not.
- **Fix.** `ReportSearch` derives one of three verdicts from one snapshot, and `ActivityReport` is the only path of a report.

  | Verdict | Condition | Answer |
  | --- | --- | --- |
  | Saved | The winner has the outcome or a salvaged copy | OK |
  | Undecided | A losing branch has it, or an awaited tail can have it, and the winner has not passed the step | `UNAVAILABLE` |
  | Refused | Otherwise | `NOT_FOUND`, after a confirmation if another branch can have the outcome |

  The awaited tails are read before the snapshot, so a window that closes during the call hides nothing. The 2-minute limit is gone, and so is the exception in promise 4.
  An activity's token now has its step key, so that the winner's own outcome ends the uncertainty without the tail.
  A report by activity ID that names the last, closed run is acknowledged if that run has the same outcome (K16, K63).
- **Options.** Keeping `NOT_FOUND`, and storing the refusal to prevent the salvage, would run a step again at a site that holds its result, which breaks promise 1.
  `UNAVAILABLE` for the whole lag window is simpler, but each stale attempt would hold a worker's slot for the SDK's whole retry period.
- **A wrong first attempt.** A report by activity ID was also acknowledged if an equal result had been salvaged, or was the closed run's last result with that ID. A tester (a model) got OK
  for a second step with that ID and an equal result, which nothing saved. Now the run must have closed without using the ID again. So a report by ID gets `UNAVAILABLE` until
  its result is salvaged, and then `NOT_FOUND` like any saved one (K16).
- **Tests.** `RepeatedForkTest` (`retryOfALostResult...`, `retryByActivityId...`, `strandedResultIsRefused...`), `RetriedActivityReportTest`, `RefusedResultInvariant`, and
  `WinningBranchDispatchInvariant` without its exception.
- **Cost in availability.** After a forced or automatic failover, the report of an attempt that the winner does not run gets `UNAVAILABLE` instead of `NOT_FOUND`. That lasts until the
  winner has its own outcome of the step, the run closes, or the tail arrives without the report. If the winner takes another path or the token is from an earlier release, only the
  last two apply. If the namespace salvages by input, a result can stay undecided until the tail has arrived and the winner has completed that input. No workflow waits for such a report,
  but a worker keeps its slot while its SDK retries. A contested `NOT_FOUND` waits for a second site.
- **Cost in speed and format.** A token grows by 9 bytes. Earlier releases ignore the field. Accepted reports do no more work.
- **Why the checks missed it.** The simulator's invariant had been widened to allow K1, and no invariant or rule looked at a worker's `NOT_FOUND`.
