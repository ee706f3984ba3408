# Resets and reads of large earlier runs queued without a deadline

- **Found by** a developer, a model, from [the list of queues](calls-expire-in-the-loop-queue.md#the-other-queues), and shown in the simulator with reads of 60 ms.
- **How it showed.** After 200 resets had completed, one more did not complete in 200 s. Of 200 clients that described an earlier run of 200 KB, 26 got an answer in two minutes.
- **Cause.** Both wait for memory in a queue without a timeout. A call that had timed out stayed there and read its rows, and each retry added another. The queue grew faster than the disk served it.
- **Fix.** A call fails with `UNAVAILABLE` after 4 s in these queues, as a history read does. Re-injection, retention and the archiver keep waiting, because nothing repeats them meanwhile.
  The load of a large workflow needs no timeout: its calls share it, and at most 96 of them pass the load queue, which drops expired calls.
- **Test.** `LargeReadQueueTest`.
- **Cost.** The 200 resets took up to 50 s instead of 40, because a reset that had timed out no longer completes behind its caller's back.
- **Why the simulator and `check` missed it.** Their resets are few, and their runs small, so nothing waits for this memory.

## Open

A read whose response exceeds 128 KiB runs twice: the leader withholds the first response until the calling node has reserved memory for it. The second read joins the end of the same queue.
While that queue is 4 s long, almost no call passes it twice within its deadline: none of the 200 did in two minutes. The queue ends when the clients stop.
`readsWithLargeResponsesCompleteAtTheRateOfTheDisk` is expected to fail. The next step is to order these queues by the arrival of the client's call, which `Partition.readRun` and `HistoryReader` do not know yet.
