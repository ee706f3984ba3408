# A query under lag saw a history length that was higher by 3

- **Cause:** Core replays a speculative task that directly follows a completion as part of the previous task. [Backdating](ab-2-query-moves-workflow-time.md) hid the time, but the length is an event ID.
- **Fix:** Such a query waits for confirmation. The task of a withdrawn update has the same shape, and carries no query. Backdating and its exception in the simulator's invariants are deleted.
- **Cost:** While no standby receives anything, a Python or TypeScript query fails if the run's last task is unconfirmed and had no commands.
- **Test:** `QueryTaskTest.queryUnderLagKeepsTheHistoryLengthOfThePreviousTask`
