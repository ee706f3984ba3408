# The full-size run of release 0.5.0

## The question

[The earlier table](where-the-time-goes.md) predates the placement of replicas, the weights of leaders, and the live steps during a rollback. A bug of its generator inflated the latencies
during the faults, it killed no single node, and nobody compared its repeated steps with `rollback steps`. Where does the time go now, in the steady state, after the loss of a node,
in a failover and in its reconciliation? Are all answers right at that size, and does the report list every step that the workers repeated?

One 32-core machine saturates at 3 x 10 nodes and 1,000 steps/s. The node count is part of the question, so the smallest cluster has 90 servers, in the shape of the earlier run.
A rehearsal of the scripts on 3 x 3 small machines precedes it.
