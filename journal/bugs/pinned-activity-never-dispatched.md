# A pinned workflow's activities waited for a worker that did not exist

- **Found by** an independent tester (a model), clients.
- **Symptom.** Version v2 of a deployment polled only for workflow tasks, and another deployment had taken over the queue's activities. Each activity of a workflow pinned to v2 stayed scheduled.
- **Cause.** `TaskRoutingBuilder` assumed that a version serves an activity queue if any version of its deployment had done so. That covers the moment before a worker's first activity poll, but it never ended.
- **Fix.** The assumption holds only for a queue of the deployment's current version, and ends when an operator makes the existing version current or ramping, since that command checks for missing queues.
- **Second fix.** A workflow that an override pinned to a never activated version still waited. The assumption now also ends 30 s after the version's last new queue. The next workflow poll of that version has the routing derived again.
- **Test.** `TaskRoutingBuilderTest`. The tester's Python script passes. The second fix has `VersionRoutingTest.activityOfAnOverrideToAVersionWithoutActivityWorkersGoesToTheCurrentVersion`.
