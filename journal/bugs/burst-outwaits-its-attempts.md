# A burst of starts waited for its loads until the attempts had timed out

- **Found by** a model's run on 3 x 30 machines, under a closed loop of 8,192 starts. Calls waited 6 s in one partition's queue, got `UNAVAILABLE`, and took up to 19 s. `partition_loads_waiting` read 0.
- **Cause, from the code:** admission looks at the age of the queue's head, so a burst of any length is admitted. The gauge omitted the queue of client writes.
- **Fix:** a write that has waited 3 s is refused when its turn comes, without a load. The gauge counts both queues.
- **Not tried:** admission by the queue's length and its rate of service, which would refuse at once. It needs an estimate of that rate.
- **Test:** `DroppedWorkTest.burstOfStartsIsVisibleInTheQueueAndIsRefusedBeforeItsAttemptsTimeOut`, which failed before. The run at that size was not repeated.
- **Cost:** a write that would have loaded after 3 to 6 s is repeated by its SDK.
- **Why the simulator missed it:** its load reaches no limit.
