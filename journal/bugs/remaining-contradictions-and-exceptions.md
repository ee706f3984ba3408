# The remaining contradictions and exceptions in the promises

**Found by:** A model that listed the documents' promises. The other rows are in [reconciliation](exceptions-of-reconciliation.md),
[restarts](narrowed-promises-of-restarts.md) and [failover](../limits-of-failover.md), which has X2, X3, X9, X11 to X13, X34, X36 and X46.

## Contradictions

The code was right in each, and one page was incomplete.

| Row | Now |
| --- | --- |
| C5 | The guarantees name the majority of four or more sites |
| C6 | The glossary names retirement beside `declare-lost` |
| C11 | Only the performance page has takeover times, each with its method |
| C12 | They are two limits: the queue of all operators' reports, and the four reports of repeated steps |
| C13 | Every page says `dropped` for a client's input, and `refused` for a message between workflows |
| C14 | The sizing page names the disk cache's index |
| C15 | Both pages name both bounds on clock rates |
| C17 | The compatibility page names the 24 hours |
| C19 | The security page lists `/active/NAMESPACE` |
| C21 | This code is 0.3.0 |

## Exceptions that narrow the brief

| Row | Fixed, or why no fix is possible |
| --- | --- |
| X1, X29 | A side effect and its report are two acts at two machines. A server that has no report cannot tell a dead worker from a slow one, or an effect from none. It can repeat the step or never finish it, and the application's timeout chooses when. Multi-site durability removes the repeat after a saved report |
| X20 | Two processes under one name, or a forged message, break the counting of votes in any protocol that tolerates only crashes. Mutual TLS keeps others out |
| X21 | A replay runs the application's code, which the server never sees |
| X22 | Fixed: see [K18](k18-unstored-events-in-a-history.md) |
| X24 | A response that has left the node cannot be recalled. Its result is refused |
| X28 | A reset is a request to run steps again |
| X35 | The SDKs are unmodified, and they decide which errors to retry. `forward-writes` and the active address avoid that error |
| X38 | Not fixed. Rebuilds are paced and live traffic does not stall, but its p99 rises. It is a known issue |
| X39, X40 | These limit the evidence, not the system. The README says at which scale and release the figures were taken |
| X41 | A site cannot report what only an unreachable site stores. The limits on one report bound its memory, and the rollback record still has the ranges |
| X43 | A site that cannot apply a transition can refuse or guess. It keeps the transitions and tries again, so nothing is lost |
