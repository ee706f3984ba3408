# A held signal overtook its update, or missed its run (n-4)

**Found by:** An independent tester (a model), in the review of the fix of [branches-5](branches-5-reinjected-update-reordered.md).

**Cause:** Every completion of an update's task first buffered the held inputs. Whatever then failed that task put the signal first: the
re-injection itself after a graceful failback, an invalid command, or the refusal of a failure that had a retry. Inputs beyond one
buffer raced the worker, and could become late.

**Fix:** Ordinary completions buffer nothing. Three rules replace that:

| Rule | Prevents |
| --- | --- |
| A valid completion that leaves no open run first buffers pending inputs, each time it is tried | A late signal, however many are held |
| A lost outcome is salvaged after the pending inputs that preceded it | Another path, or an early close, while signals are held |
| An input or outcome replaces only a task that started no later than its own version | The loss of a valid task after a graceful failover |

A signal that reopens a run now also waits for the updates that had found the run closed.

**Test:** `HeldInputScenarioTest` and `ReinjectionTest`. `UpdateOrderInvariant` had exempted every failed task and every reopening. It now
exempts only a task whose worker sent a closing command.

**Cost:** An activity whose outcome waits writes a transition at least every 30 s until a worker takes the update.

**No fix for the rest:** If the winner closes the run in the task that has the update, no task can have the update alone: the workflow
is deterministic, and would close again. The signal is then either late or in the same task, where SDKs handle events first. Neither an Admitted
event nor an earlier sequencing ID replays in the Python SDK (h-leads, g-1). The signal is delivered, because a late one has no effect at all.
`HeldInputScenarioTest.closingRunGetsTheUpdateBeforeTheSignal` is an expected failure.
