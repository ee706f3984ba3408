# The repeat of an admitted update-with-start got `RESOURCE_EXHAUSTED`

- **Found by** a review of [the fix that made such starts respect a backlog](starts-ignore-a-backlog.md) (a model), and reproduced in the simulator.
- **Symptom.** A backlog delayed the update beyond one long poll. The SDK repeated the call, and the same backlog refused it as a new workflow, although the workflow was running.
- **Cause.** Admission cannot tell a repeat from a first call.
- **Fix.** A node remembers the updates whose call it has ended before their wait stage. A backlog does not refuse their repeats, and any other refusal becomes `UNAVAILABLE`, which leaves the effect open.
- **Test.** `BacklogAdmissionScenarioTest.admitsTheRepeatOfAnUpdateWithStartThatAwaitsAWorker`.
- **Cost.** Up to 100,000 hashes per node, about 7 MiB.

## A repeat before the first reply

- **Cause.** The node recorded an update only with its reply. A client that loses its connection repeats the call before that.
- **Fix.** The node records the update when it admits the first call. A failure that excludes an effect removes the record.
- **Tests.** `admitsTheRepeatOfAnUpdateWithStartThatItHasNotAnswered`, which was expected to fail; `refusesTheRepeatsOfAnUpdateWithStartThatHadNoEffect`.
- **Cost.** One more hash for each update in progress, within the same bound.
- **Remains.** A repeat is refused like any retry of a call with an unknown outcome if it reaches another node or a restarted one, or follows a lost reply that had reached the wait stage.
  Only a read could tell, and an overloaded node refuses before any read. `admitsTheRepeatOfAnUpdateWithStartAfterARestart` is expected to fail.
