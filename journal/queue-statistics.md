# Backlog counts, rates and rate limits of task queues

**Counts.** With 500 waiting activities, DescribeTaskQueue reported the 64 per partition that are on offer. Partition leaders already
counted all rows for a gauge, so each node now sums those counts per queue. Asking every partition would take 128 calls by default instead of one per node.

The first version divided a backlog between the current and the ramping version by their percentages. That is wrong exactly when an autoscaler needs it:
if the ramping version has no workers, the whole backlog is its own. Rows are now counted by the percentile of their workflow ID, which is exact for whole percentages.

**Eager activities** bypassed the rate limit, which only the rendezvous node knows.

| Option | Verdict |
| --- | --- |
| The leader asks the rendezvous node for a token | A round trip in every step, also of queues without a limit |
| The node that receives the completion checks its own polls | The worker's activity polls can be at another node |
| A node with a limited poll tells all nodes every second (chosen) | Queues without a limit pay nothing. A limit is unknown until its first poll arrives |
