# clocks-5: a batch terminated workflows that started after it

- **Found by** an independent tester (a model), clocks.
- **Symptom.** After one run had started on a clock that was 10 minutes ahead, a batch terminated 22 of 31 later runs. My test added the opposite case: a later run on a clock that is behind.
- **Cause.** [The cutoff](h-5-batch-selects-later-workflows.md) was the newest start time of the namespace, and start times come from many clocks.
- **Fix.** The start of a batch stores each partition's next transition ID. The inspection that precedes every call compares the start of the target's chain with that ID. The time remains only as an upper bound for the list.
- **Options.** Inspecting each run when its page is read would also keep such runs out of the counts. It doubles the inspections, and one quarantined workflow would fail the whole page.
- **Remainder.** Under a wrong clock, a spared run counts as completed. A batch that an earlier release started keeps the time.
- **Test.** `BatchCutoffTest.laterWorkflowIsSparedWhateverTheClocks`.
- **Why the simulator missed it.** It shifts clocks, but no invariant relates a batch's targets to its start.
- **Cost.** One call to each partition when a batch starts, and about 8 bytes per partition in its progress.
