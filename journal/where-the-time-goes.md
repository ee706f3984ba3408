# Where a cold step's time goes at full size

## The question

On 3 x 30 machines with 30 million open workflows, a cold step had a p99 of 285 ms against a target of 50, and cost twice the CPU of three nodes
([scale.md](scale.md#cold-state-at-full-scale)). No measurement told in which phase or on which machine that time was spent. Which is it, for the
typical step and for the slowest 1%, in a failover and in the reconciliation of its tail, and how far is each from that hardware's limit?

One 32-core machine cannot answer that. It saturates at 3 x 10 nodes and 1,000 steps/s, and has neither a network nor unequal machines. The node count
is part of the question, so the smallest cluster has 90 servers. A rehearsal on 3 x 3 equal machines gives the comparison.
