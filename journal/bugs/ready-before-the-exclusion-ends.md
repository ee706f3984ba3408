# A node was ready after a pause before its replicas counted again

- **Found by** `check --scenario node-faults --fault kill,pause --load 20 --seed 2`, run by a model. It timed out in every run.
- **Symptom.** The scenario resumed `east-2` after 5.7 s, found it ready, and killed `east-1` 0.2 s later. All partitions of the site then waited for `east-1`.
- **Cause.** The leaders had excluded the paused node, and need two commits to count it again. Readiness was decided once, at the start of the process.
  The end of a cut had the same gap, and so had the global voter of a site of one node.
- **Fix.** A node that has had no reply to a ping for 2 s, also because it did not run, is not ready (`PeerContact`). It is ready again once the site's metadata leader knows of no partition in which it lags.
  A leader now reports a suspended voter as lagging until the end of the suspension has committed. The test needs no task to have run since the pause, and a gRPC health call makes it too. No rule of consensus has changed.
- **Test.** `ReadinessAfterAbsenceTest`: ten of its twelve cases failed before. The other two show that readiness returns. `GrpcListenerTest.reportsHealthPerService`.
- **Cost.** After a pause of over 2 s, a node fails its health checks for about a second and sends its clients a GOAWAY, also if all nodes were paused. Without a global leader that takes 3 s.
  The heartbeat's response has a new field. An earlier release does not set it, so under its metadata leader the node waits only for one heartbeat.
- **Rejected on paper.** The node's own logs: after a pause they lack the exclusion, so they look current. A fixed wait: a node that has much to catch up needs longer.
- **Limits.** A node that has lost only its link to one leader stays ready until an eviction. For the global group, the node has only its own log, which it consults after 500 ms and for at most 3 s.
- **Why the simulator missed it.** It restarts every node before it requires progress, and the wait for the node that failed last is documented.
