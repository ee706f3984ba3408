# A refused call, a query or retention rolled back an arriving tail

- **Found by** an independent tester (a model), on real processes. Release 0.4.0 has all of them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A duplicate start, a `USE_EXISTING` start, a rejected update or a query forked a workflow that had a part of its tail. 6 of 6 paid and shipped orders ran `cancel_booking` | Each claims the failover version, or schedules a speculative task, before it answers. [The first fix](arriving-tail-repeats-saved-steps.md) held only tasks, deadlines and messages | `TransitionPipeline` refuses every decision that begins with a claim while the workflow awaits its own tail. A query then claims instead of scheduling |
| After a fork by a real signal, the overdue timer fired before the saved signal that had preceded it | Deadlines waited only for the outcomes of activities | They wait until the rest is fetched and its inputs are re-injected |
| Retention of an earlier run forked an open chain without any client. 12 saved steps ran again | Retention spared only workflows without an open run | `RunDeletions` defers the run while a tail can extend its workflow |
| After an outage of half its schedule-to-close timeout, a step ran again although the index listed its result. 6 of 6 cards were charged twice | The postponement kept half of that timeout for attempts, and the outage had used the other | That bound applies only to a step that the new site has scheduled |

- **A wrong guess.** I expected `awaitsLosingTail` to cover a fork at the end of the part that has arrived. It looked for a losing segment, and there is none until the next part arrives. It now compares the tip's version.
- **A sibling.** The first postponement of an old activity lasted a quarter of its age, up to 30 s, even if the index then had no outcome. It now lasts 500 ms, and none exceeds a quarter of the remaining timeout by more than that.
- **Not chosen.** Refusing signals too would end every such rollback. A winning tail is not fetched out of turn, so live signals would be refused for the partition's whole tail.
- **Tests.** Four in `WinningTailTest`, and `UnknownWorkflowTest.retentionOfAnEarlierRunSparesTheTailOfAnOpenOne`. Each failed before its fix.
- **Cost.** A control operation on a workflow with a part of a winning tail gets `UNAVAILABLE` until its last transition has arrived, which can take as long as the partition's tail.
  A timer of a forked workflow waits for one fetch and the re-injection, and at least 1 s. If the old site dies again, a step that it had scheduled can time out instead of being dispatched.
- **Why it was missed.** The random runs have no invariant for arriving tails.
