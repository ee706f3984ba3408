# guards-5: open polls exhausted the heap before one was refused (fixed)

- **Found by** a model that held 240,000 sticky polls with names of 1,000 characters on a node with a heap of 1 GiB.
- **Symptom.** `OutOfMemoryError`, without a refusal. With short names, 250,000 polls took 610 MB.
- **Cause.** `Matcher` bounded the numbers of polls and queues, whatever their bytes and the heap. A queue also kept up to 1,000 identities.
- **Fix.** `PollMemory` charges open polls, with their headers, to an eighth of the heap, and polled queues with their pollers to another. A namespace gets up to 80% of each.
  History, update and query waits retained up to 24 KiB of headers each, so headers beyond 2 KiB now count toward their bytes.
- **Options.** With one budget, queues that nobody polls any more would refuse the polls of live ones for 5 minutes. Lower counts would refuse ordinary fleets on large heaps.
- **Test.** `PollMemoryTest`.
- **Cost.** With 1 GiB, one namespace can hold about 75,000 polls and 60,000 queues with short names, computed from the charges. Four atomic additions per poll.
- **Why it was missed.** The simulator has a few workers, and does not measure the heap.
