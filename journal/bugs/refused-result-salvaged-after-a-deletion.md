# A result whose report got `NOT_FOUND` was salvaged by input after a deletion (seed 4101247)

- **Found by** the simulator's `RefusedResultInvariant`, at 208af0e3.
- **Symptom.** A result was stranded, and the winner ran that step itself, so the repeated report got `NOT_FOUND`. The run was deleted and the ID was started again.
  The new run got the stranded result, whose worker can have undone the effect.
- **Cause.** The refusal rests on the winner's list of recent inputs. A deletion of the current run clears that list, because sites reclaim tombstones at different times.
- **Fix.** The summary of the deleted run has a failover version, below which no result is salvaged by input: that of the deletion if the list had entries, and otherwise that of the run's start.
  The latter preserves the bound of an earlier deletion, without a dependence on its tombstone. It is part of the fold, so it holds at each site and for a tail that arrives later.
- **May a lost result reach a later run at all?** Yes: the setting declares that an input identifies its side effect, in any run. That ends where the branch can no longer tell whether it has used or refused the result.
- **Options.** Discarding the stored results at the deletion misses a rebuild, and prevents salvage by position if the deletion loses. A bound at every deletion would repeat the steps of a stranded start when retention deletes an unrelated earlier run.
- **Tests.** `SalvageByInputTest.refusedResultIsNotUsedAfterADeletion`, whose four cases failed before, and `resultThatFollowsADeletionIsUsed`.
- **Cost.** 3 bytes in the state after a deletion. A step runs again if such a deletion precedes its salvage. A state that an earlier release has folded has no bound.
- **Why it was rare.** It needs the setting, a repeated report, a deletion and the same input in a later run.

## Open: the input leaves the list

256 further marked steps also remove the input from the list, and a second step with that input then gets the refused result.
The workflow must run one input twice, which [the manual calls unsafe](../../docs/repeated-steps.md#salvage-by-input) for a marked type.
`SalvageByInputTest.refusedResultIsNotUsedAfterItsInputHasLeftTheRecentInputs` is the expected failure.

No fix was built. A bound at each eviction would undo [an earlier fix](salvage-by-input-after-a-later-result.md). An exact one removes the input key of a stored result once the winner lists that input,
and scans the winner before any use of a tail that arrives after an eviction.
