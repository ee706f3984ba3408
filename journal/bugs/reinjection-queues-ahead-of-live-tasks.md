# Re-injected tasks queued ahead of live ones, and live calls were refused

- **Found by** `check --scenario stranded-storm --nodes 1 --scale 1 --load 5`, after the fix of [limits-3](limits-3-live-steps-wait-for-the-tail.md).
- **Symptom.** 4,850 attempts of live signals were refused, and the p99 of live steps on the forked workflows was 1.1 s.
- **Cause.** Each re-injection adds a workflow task. The pacer raised its rate until those tasks queued, and admission took the queue for overload.
- **Fix.** 42212338: `ReinjectionWindow` bounds the re-injected tasks that no worker has taken. Three runs at full size refused nothing, at a p99 of 32 to 36 ms.
  [live-steps-in-a-rollback.md](../live-steps-in-a-rollback.md#a-bound-in-place-of-the-rate) has the options and the measurements.
- **Test.** `ReinjectionBacklogTest.reinjectionAddsNoBacklogWhileTheWorkerPauses`: 74 tasks precede a live one without the fix, and the bound is 48. Its other cases show that re-injection ends without a worker, and behind a backlog.
- **A regression of the fix,** which a tester (a model) found: the passes that waited for one slow queue took all 32 jobs of their partition, and another queue's signals arrived after a minute.
  A pass no longer counts as a job once its queue's oldest has waited 1 s, and a write to its workflow ends its wait. `slowWorkerDelaysNeitherAnotherQueueNorAWorkflowInUse` fails without that.
- **Cost.** A queue's re-injection is only as fast as its workers. Beyond 16,384 waiting passes in a partition, it delays other queues too.
- **Wrong guess.** That a better control of the rate would do.
- **Why it was missed.** The random runs fork a few workflows, and no invariant bounds a queue.

## The recorded items

- **J39**, a p99 of 10 to 20 s and refusals on 3 x 30 nodes: fixed by the index of [limits-3](limits-3-live-steps-wait-for-the-tail.md) and by 42212338, as measured with one node per site.
- **J74**, the brief's rollback never ran: it ran at 5e051a89 with 1.34 million events and histories of 40,000, and passed. The only updates beside it were those of the checker's `--load 5`.
- **K46**, a live p99 above twice its steady value: open. It is 3.6- to 4.3-fold at full size, and the cause is [the collector's pauses](../live-steps-in-a-rollback.md#what-stands-in-the-way). Virtual time has no such pauses, so it has no test that is expected to fail. The scenario measures it.
- **J47**, the same p99 and the duration: open, as K46. The full size takes 68 to 76 s against 60.
