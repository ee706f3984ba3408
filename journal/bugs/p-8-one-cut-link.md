# One cut link inside a site made partitions unwritable (p-8)

- **Found by** an independent tester (a model).
- **Symptom.** A node that could not reach the metadata leader kept its partitions through the third node, but had no lease. They accepted no write, or the namespace failed over.
  With any other cut pair, calls at one end failed for the partitions of the other. All nodes stayed ready.
- **Cause.** No call is relayed, and nothing took one end of the link out of service.
- **Fix.** Nodes report the peers that fail their pings, and the metadata leader evicts one end like a slow node. A node whose heartbeats fail while a peer's succeed fails its
  readiness checks, and hands over its leaders (`ControllerLink`).
- **Test.** `CutLinkTest`. The six cases without disconnects were run before, and failed.
- **Failed attempt.** The first fix stopped pinging a peer that no longer served. On real sockets each failed dial makes a peer suspect, so neither end was evicted.
- **Rejected.** Relaying calls through a third node. Task offers and deliveries would need it too.
- **Second fix.** A node that was down used up the limit on evictions, so both ends kept serving. It no longer counts for a cut link, provided that most nodes still serve.
  `oneEndLeavesServiceWhileAnotherNodeIsDown` failed before. Having no limit for cut links was rejected: pings also fail under overload, and the site could then evict almost half of its nodes.
- **Third fix.** With one of four nodes down, an eviction would have left only half of the members. For a cut link, most of the *running* nodes must now serve: the evicted end was failing its calls anyway,
  and it keeps its replicas. `oneEndLeavesServiceWhileOneOfFourNodesIsDown` was an expected failure, and now also runs workflows.
- **Remaining.** A partition whose three replicas are the node that is down and both ends has no connected majority. Calls that a client still sends to the node out of service can fail.
