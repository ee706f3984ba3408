# The SDKs' own tests

## Release 0.5.0

The suites ran against 5d34feff, with the [selection and set-up of 0.4.0](#release-040), on five cores of a busy machine. No failure is a regression since 0.4.0.
Python also had `test_worker` and `test_serialization_context`, and five of its files ran after the fix below. Go ran in three namespaces at once, and Java in four processes.

| Suite | Pass | Skipped | Need an unsupported call | Fail otherwise |
| --- | --- | --- | --- | --- |
| Java 1.42.0, 329 classes | 847 | 54 | 27 | 10 |
| Go 1.53.0 | 369 | 14 | 4 | 3 |
| Python 1.38.0 | 490 | 8 | 2 | 7 |

Each of those 20 failures was repeated against Temporal's development server, except two that download a server. The one that is a timeout was also repeated alone.

### Failures that Temporal does not have

| Test | Cause | Evidence |
| --- | --- | --- |
| Java `EagerWorkflowTaskDispatchTest`, 6 of 8 | The server enrolls default workers in poller autoscaling. That poller releases its slots when the cancelled polls end, which is after `awaitTermination` returns. No slot leaks | Copies of the test: all 8 pass here with fixed pollers, and also with a wait of 1 s before the count. With explicit autoscaling, 6 fail on Temporal |
| Java `WorkerHeartbeatIntegrationTest.testHeartbeatAfterWorkflowExecution` | The same enrollment | It asserts that `is_autoscaling` is false |
| Java `MutableSideEffectReplayTest.replayHistoryWrittenWithoutEviction`, in some runs | [A query caused a replay](bugs/query-replays-at-the-only-site.md). **Fixed** | It then passed 120 of 120 times |
| Go `TestWorkerHeartbeatBasic` | The count of 0 is that of Nexus pollers, whose polls get `UNIMPLEMENTED` | The failing assertion is on `NexusPollerInfo` |
| Go `TestLargeQueryResultError` | The error's text differs | Both name the size limit |
| Go `TestUpdateSettingHandlerInHandler` | A rejected update ends the start delay, so the workflow completes one update earlier | The third update gets "already completed", which is true |
| Python `test_workflow_info` | Run IDs are UUIDs of version 4 | It asserts version 7 |
| Python `test_sync_activity_cancel_after_return_does_not_kill_thread_pool_worker` | The worker cancels the activity itself, 5 s after its timeout of 200 ms. The test waits for 5 s from the server's timeout, which Temporal reports 0.8 s late | With a longer wait it passes. The timeout came after 0.16 s here and 1.02 s on Temporal, and the cancellation after 5.20 and 5.25 s |

The enrollment stays, because [default workers are over twice as fast with it](sdk-workers.md). All differences are in the compatibility page.

### Other failures

| Tests | Cause |
| --- | --- |
| Java `describePayloads`, `describeReportsTotalHeartbeatCount`; Python `test_describe_payloads`, `test_search_attributes`, `test_workflow_history_info` | They fail on the development server too. The last two need search attributes and a history limit that the SDK's own CI sets |
| Python `test_workflow_replace_worker_client`, `test_workflow_cancel_signal_and_timer_fired_in_same_task_ts_v1` | They download a server of their own |

The hang of the earlier Python run did not recur. The 20 cases with `nexus` in their names in the two added files end within 2 s: 16 get `UNIMPLEMENTED`, and 4 pass.
No test failed only in a parallel run.

### Go workers in a multi-site namespace

In [the second audit](audit.md), Go workers fell far behind at 60 operations per second. Three sites of one node, 40 to 150 ms apart with 1% loss, now ran two default Go workers with multi-site durability and forwarding.
Without faults they kept up: 64 steps/s, a p99 of 134 ms, and 274 right results. A run with two failovers and a paused site is inconclusive. A client's call exceeded its deadline around the forced failover, which ends
that program, while the machine had a load of 168 on 32 cores. It was not repeated, so the audit's cause is still not established.

### To repeat the runs

- Run pytest with `--assert=plain --tb=line`, and let Python write bytecode. Otherwise the sandbox compiles the test module for each workflow, and pytest can crash on Python 3.11.7 while it prints a traceback.
- Install the OpenTelemetry version of the SDK's `uv.lock`.
- The Java tests were compiled with `javac`, together with the sources of `temporal-testing` and `temporal-envconfig`, and run by JUnit 4 on Java 17. They need the `jre` variant of Guava.

## Release 0.4.0

The question was whether 0.4.0 fails a test that 0.3.0 passes. None does. The server was one node on two cores that it shared with the tests, in a network
namespace with only loopback. Go ran against 0cf1e370, and Java and Python against 705e203b; some Java results also came from 0cf1e370. Tests that failed were repeated with less
parallelism. Those that failed again also ran against 0.3.0 (35d1c5df) and Temporal 1.31's development server, except as stated.

| Suite | Selection | Set-up |
| --- | --- | --- |
| Java 1.42.0 | The 327 classes of `temporal-sdk` that accept an external server and lack `Nexus` in their names | The namespace `UnitTest` with the seven `Custom…Field` search attributes; `USE_EXTERNAL_SERVICE=true`, `TEMPORAL_SERVICE_ADDRESS` |
| Go 1.53.0 | The 390 methods of the suites in `test/`, without Nexus, time skipping, payload limits and deprecated versioning | A namespace with `CustomKeywordField` and `CustomStringField`; `TEMPORAL_NAMESPACE`, `SERVICE_ADDR` |
| Python 1.38.0 | 439 tests: `test_client`, `test_activity`, and the worker's tests of workflows, activities, update-with-start, interceptors and child versioning | `pytest -E ADDRESS -k 'not nexus'` |

Java's `PriorityInfoTest`, Go's `TestTaskQueuePriority` and Python's `test_workflow_priorities` pass.

### Failures that Temporal does not have

All of them fail on 0.3.0 too.

| Test | Cause |
| --- | --- |
| Java `EagerWorkflowTaskDispatchTest`: 4 tests in every run, and up to 3 more in some | After `shutdownNow`, fewer slots are released than were reserved. It passed on 0.2.0. A guess is the [enrollment in poller autoscaling](sdk-workers.md) |
| Java `WorkerHeartbeatIntegrationTest.testHeartbeatAfterWorkflowExecution` | It expects default pollers not to autoscale |
| Go `TestWorkerHeartbeatBasic` | A poller count is 0. Not traced; the test also expects Nexus pollers |
| Go `TestLargeQueryResultError` | It expects Temporal's text; ours names the size and the limit |
| Go `TestUpdateSettingHandlerInHandler` | A rejected update ends a start delay, which is a documented difference |
| Python `test_workflow_info` | It expects a run ID of UUID version 7; ours have version 4 |
| Python `test_sync_activity_cancel_after_return_does_not_kill_thread_pool_worker` | The worker does not cancel an activity after its timeout of 200 ms. Not traced |

### Other failures

| Tests | Cause |
| --- | --- |
| Java `describePayloads`, `describeReportsTotalHeartbeatCount`, `encodedReferencesRoundTripThroughAStandaloneActivity`; Go `TestUpdateWorkflowExecutionOptions`, `TestDeploymentDrainage`; Python `test_workflow_history_info`, `test_describe_payloads`, `test_search_attributes` | They fail on the development server too, which lacked the settings of the SDKs' own CI |
| Java `WorkflowIdSignedPayloadsTest`, 4 tests | A wrong Guava variant on our class path. Not run against the other servers |
| Python `test_workflow_replace_worker_client`, `test_workflow_cancel_signal_and_timer_fired_in_same_task_ts_v1` | They download a server of their own |

Nine Go, five Java and three Python tests failed only in the parallel run. Go's tests share workflow and schedule IDs, and Java's `GrpcMessageTooLargeTest` has a task timeout of 250 ms.
A first Python run, which included the Nexus cases of `test_worker` and `test_serialization_context`, hung near its end; those two files were then left out.
