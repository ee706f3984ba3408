# Queries and worker caches

## Problem

A query must reflect every write that was acknowledged before it. The server does not compute the answer. A worker does, often from a
cached run that the server cannot see.

Seed 507034 on d4fc276 returned an answer that lacked an acknowledged signal. A query task with the full history reached a Java worker
together with a workflow task. The worker ran that task and the next one first. It then replayed the query's older history, which
replaced the cached run. The next query went to its sticky queue without events, and was answered from the older run. No failover is needed.

## A wrong guess

We first blamed the simulated worker, believing that the Java SDK does not cache a replay that it made for a query, and changed the
model (eb984be). It does: `ReplayWorkflowTaskHandler` caches every executor that it created. `LateQueryTaskIT` holds a query task in a
gRPC interceptor, and with SDK 1.42 the old server answered 0 where 1 was right. A model of someone else's code should change only with
a test against that code.

## Options

| Option | Result |
| --- | --- |
| Send the full history with every query | Right, but Java and Go then replay the whole run for each query |
| Run each query as a workflow task | Two commits per query, and some would change the history |
| Remember which query tasks are unanswered | Lost with the leader, and a task can be delayed without limit |
| Put one known event in a sticky query, so that an older cache shows a gap | Java detects the gap. By its source Core ignores a single event, and Go refetches the history. Not run |
| Refuse the reply if the task's history is outdated | Java sends the reply under the run's lock, and evicts the run if the call fails for any reason. Core only logs it |

Java and Go get the last option, and Core the first. Core does not replay: it applies only the events that it lacks. Its cost is the
transfer, one page per 256 events. The refused reply still answers its own query, because its history is newer than that query.
Otherwise a slow replay of a busy workflow would never finish in time.

## The other ways to a wrong answer

Reading the rest of the path found four more. `QueryTaskTest` has a case for each.

| Defect | Change |
| --- | --- |
| A query task read the newest history, which could end in a running workflow task. The worker ran that task a second time | The history ends where the run had no pending task. If the run has moved on, the query waits again |
| A workflow task that was sent again after a lost response took along queries that had arrived since its start, but not the signals | A repeated task carries no queries |
| The active site switched branches between reading the run and taking the reply | The token names the history's last transition. The query starts again if that is not on the winning branch |
| A worker without the run in its cache moved to a standby site and fetched the history there | A relayed reply to a task without history is refused, and the query starts again |

## Evidence

The random workload now races a query against a signal, and Java workers delay query tasks. The old server fails 9 of 2,000 seeds.
The first fix still failed 4 of 7,500 (2220341): it accepted the late reply if the run had been superseded, although a delayed sticky
query of that run could still follow. Such a reply is now refused too.
