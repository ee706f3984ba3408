# R6: the console showed healthy sites as failed

- **Found by** an independent tester (a model), console.
- **Symptom.** With one node paused, one link cut or the console's own site isolated, healthy sites read "failed" and "No quorum". That is the runbook's cue for `declare-lost`.
- **Cause.** `ConsoleGateway` relayed each call to a site's first node, and a paused node accepts a call and holds it. The page took any silence for a failure of the site.
- **Fix.** The gateway relays to the first node that answers a probe. A site is "failed" only if it reports all its partitions as unavailable, "degraded" if some, and "unreachable from here" if it is silent.
- **Tests.** `console.test.js`, run by `ConsoleIT`: "relays to another node of a site whose first node is paused" and "shows the other sites while one is silent…". The latter expected "failed" before, which was the bug.
- **Cost.** One more round trip for each console call to another site.
