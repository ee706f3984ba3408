# A paged list omitted a schedule that was paused between two pages

- **Found by:** an independent tester (a model), routing
- **Symptom:** The list had 9 of 10 schedules.
- **Cause:** The sort key is the start time of the schedule's hidden run, newest first. Each change of its search attributes, such as a pause, started a new run.
- **Fix:** `JobRuns` upserts the attributes in the open run, by an event that earlier releases apply too.
- **Test:** `SchedulePagingTest`
- **Cost:** None known.
- **Remains:** The run is still replaced after 1,000 events or 8 MiB, and if it must store an attribute that is null or an empty list. A list that
  has yet to reach the schedule then omits it (`listsAScheduleWhoseRunIsReplacedBetweenPages`, expected to fail).
- **Rejected on paper:** Ascending order, which lists a replaced schedule twice and invalidates earlier page tokens. `ChainLister`, which matches
  runs by their first run ID, while each run of a job begins a chain. An order by schedule ID needs a new index.
