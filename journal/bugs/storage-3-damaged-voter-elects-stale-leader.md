# A voter with a short page file elected a node that lacked acknowledged writes

- **Found by** a tester (a model), with `damaged_voter_elects_stale_leader.py`. It needed `membership.trust-restarted-disks`.
- **Symptom.** Two nodes acknowledged 20 starts and stopped. One lost the end of its page file, and elected the lagging third node. The 20 workflows were gone.
- **Cause.** An incomplete replica cannot lead, so it grants any log that has its applied entry. That is safe for a copy of the rows, which discards the log and the attestation.
  A replica that had lost only pages kept both, and its unapplied entries had counted towards commits.
- **The tester's lead was right too.** With default settings, one empty disk and one short page file elected the lagging node without `--accept-data-loss`.
- **Fix.** The mark of the loss stores the log's last entry (`TransferProgress.retained_entry`). A vote for a shorter log counts like that of an empty replica: it completes a comparison of all logs, and proves nothing.
- **Rejected.** Refusing that vote. After a restart of the whole site, a damaged former leader with an uncommitted entry would block every election. Clearing the attestation alone leaves the case with default settings.
- **Tests.** `LostPageFileTest`: `attestedVoterElectsNoLogThatLacksItsEntries` and `voterElectsNoLogThatLacksItsEntriesWithAnEmptyVoter` fail without the fix. `intactVotersElectALeaderWithoutAnUncommittedEntryOfTheDamagedOne` guards against the rejected option.
- **Cost.** The group waits for the node that has the entries. If that disk is gone too, it waits for `--accept-data-loss`, although the damaged replica's log has them.
- **Why it was missed.** No test combined a lost page file with an election.
