# Three sites of 30 machines

90 nodes of 4 cores and 15 load generators of 8, with round trips of 40, 95 and 150 ms and 0.5% loss each
way. docs/performance.md has the steady figures. The commit was 10bc52e, and eb984be for the last rates.

## What ran

30 million workflows of five events were created through the API in about nine minutes, and took 1.6 GB per
node. 120,000 workers then attached, with a connection and four polls each, on 12 to 15 task queues.

Under 10,000 steps/s, with `anabranch check --scenario external` in a second namespace:

| Fault | Result |
| --- | --- |
| A node is killed for 20 s | The longest step in one load generator took 1.5 s |
| Graceful failover, and back | 0.6 and 0.9 s, with empty lag windows |
| Each node's links to other sites are capped at 1 Mbit/s for 30 s, then the active site is killed | The last partition activated about 10 s after the kill, with a window of 38 s |
| The site returns after 40 s | 385,963 stranded events arrived, and nothing was left to reconcile at the next look, 80 s later |

The checker passed: 19,268 saved steps, 8,742 signals, 130 forks, 620 rolled-back steps, 212 re-injected
inputs. The load generators each counted 260 to 760 repeated steps, whose results were stranded or lost with
the killed site's connections. The cap stands in for held replication, and also delayed lease traffic.

## What it found

- **A client at a standby could not read what it had just written.** With `forward-writes`, a start was
  relayed, but the wait for its result was served locally and got `NOT_FOUND`: 4% of workflows. Such reads
  are now relayed. The fix has a scripted test, and has not been run at this size.
- **Few pollers limit throughput before the servers do.** With 16 per worker, 100,000 steps/s offered gave
  43,000, below the 52,000 at a lower rate, because a task from the backlog takes a commit of its own. With
  48, 75,000 steps/s were sustained.
- The machines' user-space network took about a core of each node, so latency here is an upper bound.

## Not run

The highest throughput at 3 and 10 nodes, lag with 1,500-byte packets, 40,000 workers on one queue at this
size, and all of them reconnecting at once.
