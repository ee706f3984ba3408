# Workers that stayed on a removed node got no waiting tasks

- **Found by** the random simulator (seed 905), once it replaced all nodes of a site.
- **Symptom.** A workflow task waited for ever, although workers polled its queue at a removed node that still ran.
- **Cause.** A new or restarted rendezvous node announced its tasks only to the site's members.
- **Fix.** It also announces them to the live nodes, which include removed ones.
- **Test.** `SiteResizeTest.aWorkerThatStaysOnARemovedNodeGetsWaitingTasks`.
- **Sibling.** A removed node that knew no live node never found the site: it kept its outdated replicas, and its clients got no answer. The metadata leader
  now announces itself to silent removed nodes too (`ReturningNodeTest.removedNodeThatKnowsNoLiveNodeDropsItsReplicas`).
- **Cost.** Two connection attempts a second for each removed node.
