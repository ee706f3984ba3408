# guards-4: a backlog with fairness keys filled the heap (fixed)

- **Found by** a model that let tasks with 30,000 fairness keys wait in 60 queues.
- **Symptom.** With names of 1,000 characters, a node with 1 GiB exited at 348,000 tasks. The documents say that a backlog is on disk.
- **Cause.** A rendezvous node bounded the hints of each queue and the number of queues, but not their sum or their bytes.
- **Fix.** `HintMemory` bounds a node's hints to an eighth of the heap, and the queues themselves get a sixteenth. The largest queues drop hints first: the lowest priority, the
  ends of long lanes, and then the lanes with the latest turns. A queue counts the hints that it has dropped or let expire, and asks the leaders for further lanes while its polls find no task.
- **Options.** Refusing new hints lets old backlogs without workers keep out a queue that has some. One reload after a drop yields 64 lanes per partition, and the rest
  would wait for the namespace's scan, which finds 128 per second.
- **Test.** `OfferMemoryTest`. Without the reloads, 13,214 of its 16,000 tasks start within 20 s. Its first version passed without them: the scan is slow only while other queues fill the leader's table.
- **Cost.** Beyond the bound, a dropped key gets its turn when others run out of tasks or the scan reaches it, and the backlog's age can omit it.
- **Why it was missed.** The simulator's backlogs are small, and it does not measure the heap.
- **Not changed.** A leader's own offers are bounded only in number: 64 for each of 512 queues per partition. 600,000 tasks in 500 queues with names of 1,000 characters did not exhaust 1 GiB.
