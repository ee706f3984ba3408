# Resets and reads of large earlier runs queued without a deadline

- **Found by** a developer, a model, from [the list of queues](calls-expire-in-the-loop-queue.md#the-other-queues), and shown in the simulator with reads of 60 ms.
- **How it showed.** After 200 resets had completed, one more did not complete in 200 s. Of 200 clients that described an earlier run of 200 KB, 26 got an answer in two minutes.
- **Cause.** Both wait for memory in a queue without a timeout. A call that had timed out stayed there and read its rows, and each retry added another. The queue grew faster than the disk served it.
- **Fix.** A call fails with `UNAVAILABLE` after 4 s in these queues, as a history read does. Re-injection, retention and the archiver keep waiting, because nothing repeats them meanwhile.
  The load of a large workflow needs no timeout: its calls share it, and at most 96 of them pass the load queue, which drops expired calls.
- **Test.** `LargeReadQueueTest`.
- **Cost.** The 200 resets took up to 50 s instead of 40, because a reset that had timed out no longer completes behind its caller's back.
- **Why the simulator and `check` missed it.** Their resets are few, and their runs small, so nothing waits for this memory.

## A large response queued twice

- **Symptom.** While the queue was 4 s long, none of 200 descriptions with a response of 200 KB succeeded in two minutes.
- **Cause.** The leader withholds a response over 128 KiB until the calling node has reserved memory for it. It discarded the response, so the second attempt joined the end of the same queue, and almost no call passed it twice within its deadline.
- **Fix.** The leader keeps the response for a second under a random ID, and the second attempt fetches it (`WithheldResponses`). Only that call knows the ID, so no other call can get an outdated answer.
- **Rejected on paper.** Ordering the queues by the arrival of the client's call. Every read path would have to pass that time on, and the disk would still read twice.
- **Test.** `LargeReadQueueTest.readsWithLargeResponsesCompleteAtTheRateOfTheDisk`, which was an expected failure.
- **Cost.** Up to 16 MiB per node, and at most a 64th of the heap, or one response if that is larger. The call and its reply have a new field.
  A read still runs twice if that memory is full, if its client is over a second behind in reading, or if either node has an earlier release.
