# A rate-limited queue spent its whole rate on ended tasks

- **Found by** an independent tester (a model), clients.
- **Symptom.** With a limit of 2 activities per second, 4 arriving per second and a timeout of 5 s, the queue ran 15 activities and then none.
- **Cause.** A hint stays at its rendezvous node for up to 20 s after its task has ended, and the oldest go first. Each took a token.
- **Fix.** The polling node returns the token when the leader starts nothing, and when it hands an unused hint back.
- **Test.** `MatchingTest.endedTasksDoNotCountTowardsTheRateLimit`. The tester's Python script now shows 20 activities in each 10 s.
- **Cost.** One message for each obsolete hint, on rate-limited queues only.
