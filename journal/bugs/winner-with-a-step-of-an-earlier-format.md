# A pending step of an earlier format gets the result of another task queue

- **Symptom.** The winner has a step from before format version 3 on another queue than its run's. A tail with an equal step on the run's queue arrives after the upgrade.
  The keys are equal, so the winner took that result. `LegacyWinnerTest` showed it in both orders of arrival.
- **Cause.** Only legacy records of losing branches started [the derivation](ac-4-step-of-an-earlier-format-not-salvaged.md). The first salvageable step cleared the flag without a look at the winner.
- **Fix.** The head's flag covers the whole tree. A new tree starts with false, a replicated legacy record on any branch sets it, and an earlier release's head leaves it unknown.
  Unless it is false, a lost step of the current run requires a rebuild, whose scan settles it.
- **Rejected on paper.** A scan at the first lost step of every workflow needs no flag in new heads, but adds a rebuild to each fork for good.
- **Cost.** Three bytes per head, and one rebuild for each workflow of an earlier release that loses a step.
