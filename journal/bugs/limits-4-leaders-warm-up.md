# Nodes of a restarted site warmed up while they led

**Found by** a tester, which was a model, on three sites of ten machines, and again in the run of [where-the-time-goes.md](../where-the-time-goes.md).

**How it showed.** After a power cut, two nodes became ready and took the load. The other eight then saw a busy site, and ran synthetic steps for 90 s while each led up to 16 partitions.
A site that returned after a failover did the same while it caught up, and was ready after 107 s.

**Cause.** The warm-up protects a site that runs without the node. Its only condition was the call rate of the peers.

**Fix.** `Node.needsWarmUp` is false for a node that leads a partition, which has the real load already. The warm-up also ends when the node wins an election.
A condition on the peers' uptime was rejected: it misses the restart of most nodes of a site.

**Test.** `SlowNodeTest.onlyANodeWithoutLeadersWarmsUp` checks the condition. The simulator has no warm-up, and local clusters turn it off, so neither could have found this. No whole site was restarted with the fix.

**Cost.** A node that wins an election just after its start gets clients with uncompiled code. The last nodes of a restarted site can lead nothing, and still warm up.
