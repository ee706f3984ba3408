# Steps ran again if their lost results exceeded 50 MiB

- **Found by** the author (a model) of the fix in [branches-4](branches-4-large-switch.md), as its cost.
- **Symptom.** 27 results of 2 MB rolled back. The site kept none of them, and ran the steps again, although its tree had every result.
- **Cause.** Decisions are synchronous, so all salvageable results of a workflow were in its cached entry. A cap bounded that memory, and a part of a tail must not be salvaged.
- **Fix.** Beyond 8 MiB, a salvageable step only refers to its transition. An activity that matches one is postponed, as it is for a tail that is arriving, and so are those with later outcomes.
  The decision requests a reconciliation pass, which reads the result and salvages it. The earlier objection, that decisions would become asynchronous, does not apply to a postponement.
- **The stalled tail** was the other trigger: a step ran again after 5 minutes without progress of the tail. A waiting activity now [fetches its result](../live-steps-in-a-rollback.md) in one round trip.
  The timeout remains for a source that is down again. The site does not have the result then, and waiting for a dead site would stop the workflow.
- **Rejected.** Whole results in the rows, and references only in memory. That needs no new format, but the commit of a switch would again be unbounded.
- **Test.** `LargeResultsTest`, also across a restart. `StoredWorkScenarioTest.switchKeepsAllResultsOfATail` was expected to fail for 27 results, and replaces the case that asserted their loss.
- **Cost.** `CompletedStep.result_omitted`, written from format version 5 on. Such a step takes a paced pass. The cap of 50 MiB now counts about 150 bytes per step, and whole failures.
  A result whose losing branch is purged with a deleted run can no longer be salvaged by input.
- **Why it was missed.** It was known. Results in the simulator's random runs are a few bytes long.
