# clients-4, 5, 9, 10 and 11: outdated offers broke limits and order, and expired ones hid tasks

- **Found by** an independent tester (a model), clients.

| Row | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| clients-4 | Twice the rate limit after a node's restart | The interim rendezvous node kept its offers and its own tokens | A node that is no longer the queue's rendezvous node passes its metered offers to the one that is |
| clients-5 | An idle worker got nothing for minutes beside a queue with many keys | The leader had evicted the lane, so its offer expired, and the scan needs minutes for one pass | After offers have expired, the next fetch that finds no task makes the leaders load the queue's lanes |
| clients-9 | A key with the limit 0 started a task | An offer without a key matched a task with any key, for the rows of 0.3.0 | In a queue with a limit, the commit requires the same key. `BacklogRepair` rewrites those rows |
| clients-10 | A new weight waited for 990 tasks | A lane kept the turn that its old weight had given it | A change of the settings moves each lane's next turn |
| clients-11 | The backlog age was that of a terminated task | Nobody withdrew an offer, and one with a key lasts 5 minutes | The leader withdraws such an offer if its task ends without a start |

- **Options and wrong guesses.** For clients-4, dropping the offers would starve a queue whose leader and rendezvous node disagree on the live nodes.
  For clients-11, I first withdrew every offer. `MatchingTest` then failed: the failed start of an outdated offer is what tells a Java worker that its backlog has ended.
- **Remainder.** The age can include an ended task without a key for 20 s.
- **Test.** `StaleOfferTest`, with one case per row.
- **Why the simulator missed them.** Its random runs had no limits and few keys. They [have limits now](../random-queue-limits.md).
- **Cost.** One message for a change that ends waiting tasks with keys. A task with a key that 0.3.0 scheduled waits for the repair if its queue has a limit.
