# An activity that reached no worker used up an attempt

- **Symptom.** Under CPU starvation, activities first reached a worker as a second attempt. With `MaximumAttempts=1` they would fail without running.
  Release 0.3.0 had 86 such activities in one run: three nodes and `cold` at 400 steps/s on three cores, with 100 busy loops for 100 s.
- **Causes.** They were found in the code, and the 86 were not attributed to them.
  1. A workflow task's completion timed out at its node, and committed. Nothing recovered its eager activities, and the SDK's retry had another call ID.
  2. A search or a release gave up after 20 attempts, and did not follow a failover.
  3. The activity's timeout passed before its release arrived.
  4. A search could overtake a start that waited for its workflow's load, and find nothing.
- **Fix.** `EagerTasks` releases by claim ID after an unknown outcome. Searches and releases continue until the active site answers; while 16 wait for one partition, requests to it carry no claims.
  `ClaimSettlement` starts nothing under a claim that was searched for or released. Before a timeout it revokes the claim in its node's `OpenClaims`, where only the first of revocation and delivery succeeds.
- **Rejected on paper.** An acknowledgement of each delivery costs a message per task. Postponing the timeout while a claim is open would let one leaked claim hang a workflow.
- **Test.** `UndeliveredAttemptTest`: 7 of its 8 cases failed before the fix. Cause 4 and a release across a failover have no test.
- **What remains.** The same run with the fix still had 11 such activities (one run each, on a shared machine). Their cause is not established. One candidate: a task that was written to a connection counts as delivered, even if the client's deadline passes before it reads it. SDKs do not acknowledge tasks.
