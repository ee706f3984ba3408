# record-1: a result by ID from a losing branch completes another activity (partly fixed)

- **Found by** an independent tester (a model), record of requests.
- **Symptom.** Each branch gave its next activity the same ID. The result for order A, reported by ID, completed the winner's activity for order B.
- **Cause.** A report by ID names a run and an activity ID, and no branch.
- **Fix.** Once the site stores the losing branch, it refuses an outcome by ID if that branch has a running attempt with the same ID and another input.
  The refusal ends with that attempt's timeout. A task token is always accepted.
- **Failed attempt.** The first guard applied to every ID. An independent tester (a model) showed that it blocked an ID made of business data for 14 days, because an
  encrypting codec changes the input. It now applies only to IDs of the forms that SDKs generate. Another tester showed that Python's `workflow.uuid4()` is equal on
  both branches too, so every UUID counts if no codec has encoded the input. An ID such as `step-3` is not guarded.
- **Cost.** A report by ID on a forked workflow reads its losing branches. The winner's own report by ID is refused too, so its step can time out and run again.
- **Before the tail arrives.** Take two executions: in one the old site dispatched nothing, and order B's system reports; in the other it dispatched order A,
  whose system reports. The new site receives the same calls in both, apart from an opaque result, so it accepts both or refuses both. The options are:

  | Option | Result |
  | --- | --- |
  | Refuse while the lag window is open | **Chosen**, for a generated ID of an activity that an older run scheduled after the failover. It ends when the activity's start-to-close timeout has passed since the failover, so a caller that retries succeeds before its attempt times out |
  | Put the failover version into the task's activity ID | The ID differs from the history's, and from an ID that the application chose and reports by. It also defeats an idempotency key made of the run ID and the activity ID |
  | Dispatch only confirmed attempts | Exact, and available as `--multi-site-activity-types`. As a default it ends asynchronous replication, because the server cannot know which activities will report by ID |

- **Cost of that refusal.** While the old site is down, such activities cannot complete by ID for up to their timeout. Tokens, business IDs and multi-site steps are unaffected.
- **Open.** An ID that the application counts, such as `step-3`, looks like business data. A lost attempt with a longer timeout than the winner's activity can report after the refusal has ended.
- **Test.** `ActivityIdConflictTest`. [A later entry](report-by-id-of-another-branch.md) has the remainder.
