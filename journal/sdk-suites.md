# The SDKs' own tests on release 0.4.0

The question was whether 0.4.0 fails a test that 0.3.0 passes. None does. The server was one node on two cores that it shared with the tests, in a network
namespace with only loopback. Go ran against 0cf1e370, and Java and Python against 705e203b; some Java results also came from 0cf1e370. Tests that failed were repeated with less
parallelism. Those that failed again also ran against 0.3.0 (35d1c5df) and Temporal 1.31's development server, except as stated.

| Suite | Selection | Set-up |
| --- | --- | --- |
| Java 1.42.0 | The 327 classes of `temporal-sdk` that accept an external server and lack `Nexus` in their names | The namespace `UnitTest` with the seven `Custom…Field` search attributes; `USE_EXTERNAL_SERVICE=true`, `TEMPORAL_SERVICE_ADDRESS` |
| Go 1.53.0 | The 390 methods of the suites in `test/`, without Nexus, time skipping, payload limits and deprecated versioning | A namespace with `CustomKeywordField` and `CustomStringField`; `TEMPORAL_NAMESPACE`, `SERVICE_ADDR` |
| Python 1.38.0 | 439 tests: `test_client`, `test_activity`, and the worker's tests of workflows, activities, update-with-start, interceptors and child versioning | `pytest -E ADDRESS -k 'not nexus'` |

Java's `PriorityInfoTest`, Go's `TestTaskQueuePriority` and Python's `test_workflow_priorities` pass.

## Failures that Temporal does not have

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

## Other failures

| Tests | Cause |
| --- | --- |
| Java `describePayloads`, `describeReportsTotalHeartbeatCount`, `encodedReferencesRoundTripThroughAStandaloneActivity`; Go `TestUpdateWorkflowExecutionOptions`, `TestDeploymentDrainage`; Python `test_workflow_history_info`, `test_describe_payloads`, `test_search_attributes` | They fail on the development server too, which lacked the settings of the SDKs' own CI |
| Java `WorkflowIdSignedPayloadsTest`, 4 tests | A wrong Guava variant on our class path. Not run against the other servers |
| Python `test_workflow_replace_worker_client`, `test_workflow_cancel_signal_and_timer_fired_in_same_task_ts_v1` | They download a server of their own |

Nine Go, five Java and three Python tests failed only in the parallel run. Go's tests share workflow and schedule IDs, and Java's `GrpcMessageTooLargeTest` has a task timeout of 250 ms.
A first Python run, which included the Nexus cases of `test_worker` and `test_serialization_context`, hung near its end; those two files were then left out.
