# Task matching

## Problem

A step needs a workflow task and an activity task, and each must be started by a commit before it leaves (R4). With a separate start
for each, a step costs four commits. Tasks arise in 128 partitions, polls arrive at 30 nodes, and a queue can have one worker or 40,000.
Any node can die and any message can be lost, but no task may wait for a timeout because of that.

## Options

| Option | Why not |
| --- | --- |
| A durable queue, as Temporal's matching service has | Two more writes per task, and a second store that a rollback must correct |
| Each poll visits the partitions | 128 calls per poll, and idle polls are never free |
| Polls move to a rendezvous node | That node's death ends every poll of the queue, and it learns of a cancellation late |
| A node asks a partition for any task | If the reply is lost, the node does not know which workflow to ask, and the started task waits for its timeout |
| Each leader is its own rendezvous node | State for every pair of node and sticky queue, and no site-wide priority or rate limit |

These were rejected on paper. In the chosen design polls stay where they arrive and hints name a specific task. A start stores the
poll's claim ID, so a lost reply can be asked for again.

## Two commits per step

A leader can start a task in the commit that creates it only if it has a poll at that moment. Its own node's polls serve normal queues,
but a sticky poll is on one node in 30. A worker sends polls and completions over one connection, so the node that forwards a completion
attaches a claim on a poll for the task that it expects: the activity queues in the commands, or the sticky queue named in the activity's token.

With 40,000 connected workers on three nodes, one node indexed 22 tasks while it served about 24,000 completions. With too few
pollers the picture reverses. In a run where the load generator was short of CPU, nearly every workflow task took the backlog: three
commits per step with eager activities. That is intended. A node that knows of a backlog gives no poll to a new task, or old tasks would starve.

## Soft state

Only the backlog rows are durable, and they are derived from workflow state. Two repetitions repair everything else. A leader offers a
waiting task again after 1 to 8 s. A rendezvous node that holds hints announces itself to all nodes, which then fetch. Idle polls
cause no peer messages, and the answers to an announcement also show that a sticky queue's worker is gone.

Three problems appeared while designing this:

- A claim on a poll travels to a partition that may have no leader. One dead node would tie up every poll of a queue within
  milliseconds. A claim now loses its poll after 250 ms, and a task that arrives later goes to the same worker's next poll.
- A response that says "no idle polls" can be overtaken by a fetch from the same node. Removing the node then would delay its tasks until
  the next announcement, so the rendezvous node removes only the entry that the assignment used.
- The first version kept every queue with a backlog in memory. An application with a queue per workflow would have made that unbounded.

The simulator's first dispatch invariant required the start to commit during the poll, and failed on a recovered task. R4 does not require
that, but the failure showed that a recovered task left under an old lease check. It is checked again now.

Announcements first went only to live nodes. The simulator found workers on a draining node that never got a task (seeds 526 and 905): the
rendezvous node had changed, and the new one did not know of them. Announcements now go to every member of the site.

## Measured

Three nodes with 4 processors each on a shared, busy machine. 40,002 workers, each with its own connection and three open polls.

| Measure | Result |
| --- | --- |
| Live heap per node, with 13,334 workers | 242 MB |
| CPU per node while idle, in the second minute | 14% of a core, for renewing 40,000 polls a minute on a cold JVM |
| Time from one activity to the next at 1,000 steps/s, second round | p50 11 ms, p99 45 ms |
| The same in the first round, before JIT compilation | p50 60 ms, p99 1.4 s; 14% of the starts were refused as overload |
| Workers that received the first 17,960 activities | 17,912 |

## Fetching ahead

Under a backlog a queue's throughput is its poller count divided by the time of one poll, which was a fetch plus a commit. The `fanout`
workload was bound by that, with most cores idle. A node now also fetches for its claimed polls, whose workers are about to poll again, and
returns unused hints after 50 ms. In the simulator, 48 pollers drain 3,200 tasks in 138 to 146 ms of virtual time instead of 159 to 169 ms
(three seeds). It has not been timed on real processes. The commit remains, so a deep backlog still needs more pollers.
