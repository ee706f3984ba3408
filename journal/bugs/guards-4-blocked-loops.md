# One permitted request blocked the event loops

- **Found by** an independent tester (a model), guards.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| 10,000 memo upserts in one task | Each copied and measured the memo | The applier changes the memo in place. A task fails once its upserts have measured 1,000,000 keys | `RequestLimitsTest.failsTheTaskWhoseUpsertsCopyTooManyKeys` |
| A division of 20,000 characters | Every index key contains it, and a sorted set compared them | A division has at most 255 bytes, and the set is hashed | `IndexScanTest.divisionThatWouldInflateEveryIndexKeyIsRefused` |
| 100 calendars that never match, from the year 1 | The search visited every day | It visits only the calendar's own dates, for at most 40 years unless it names years | `SpecTimesTest.calendarsThatNeverMatchUseLittleOfTheBudget` |
| A run timeout and a retry interval of 1 ms | The server started runs without a pause | Such a retry begins at least 1 s after the run before | `RequestLimitsTest.runThatTimesOutIsRetriedNoSoonerThanASecondAfterItsStart` |

- **Cost.** A task that upserts over 1,400 new memo keys one by one now fails.
