# W2 to W4: checks that had become weaker

- **Found by** a review of the history (a model).
- **Symptom.** After failures, several checks gained exemptions that were wider than their cause, or had no test.

| Check | Exemption | Now | Test |
| --- | --- | --- | --- |
| `SingleActiveSiteInvariant` | A partition could use its old version for any time after its site's renewal | At most one lease duration | `rejectsOldVersionOneLeaseDurationAfterRenewal` |
| The same | An answer from another site's attempt had no test and no seed | Seed 2264 is a regression seed | `acceptsAcknowledgementOfWriteThatTheWinnerHasFromAnotherSite` |
| `ScheduleRule`, `LosingBranchRule` | Any run that ended as `anabranch-orphan` was exempt | Only if a site reports a rollback of its schedule or an ancestor | `FeatureRulesTest`, the two tests of orphans |
| `LateQueryTaskIT` | It used fixed pollers only, because it blocked a poller's thread | It holds the response instead, and covers both kinds | Itself |

Two exemptions stay. `StableHistoryInvariant` accepts the run that the active site names for a forwarded wait, which is the documented
behavior. The simulated worker fails a task only if the history has a later version at or before one of the task's own events, as an SDK does.
