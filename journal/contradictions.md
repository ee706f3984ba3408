# The contradictions in the manual of 0.4.0

A model listed where the documents of 0f843d5b contradict each other (C9 to C19, D1 to D14) or promise less than the brief (C1 to C8). Each row was compared with the code of 0.5.0.
The numbers differ from those of [the earlier list](bugs/remaining-contradictions-and-exceptions.md).

| Row | Subject | What the code does | Resolution |
| --- | --- | --- | --- |
| C1 | A step that only the dead site saved | It runs again | Stated in "What is not promised" |
| C2 | "Never dispatches the step again" | That holds for crashes. After a rollback it has four exceptions | Promise 1 lists them |
| C3 | "Each signal" is delivered | It is delivered or late, and pending while the state has 60 MiB | Promise 3 says so in its first sentence |
| C4 | "The one exception" to a stable order | A site without its disks stops showing an unconfirmed tail | Moved into promise 2 |
| C5 | Two writers after `declare-lost` | If a declared site still runs | "What is not promised" says that in place of "rests on the operator" |
| C6 | A late task, and its report by ID | Refused, except in three cases | Already stated |
| C7 | Latency in a large rollback | The target is missed | Already a known issue. The pacing section describes the control rule |
| C8 | Waits after a site's death | Unchanged | Already in "Unknown workflows" and "Waits that safety needs" |
| C9 | Control operations without a second site | Acknowledged with one copy if no standby could take over | The README's promise 3 already has the exception |
| C10 | Exceptions for lost control operations | Old disks drop only unacknowledged ones. A release before 0.4.0 acknowledges early | Promise 3 has that as its third exception |
| C11 | A refusal is final | Since [K4](bugs/k4-attempt-after-a-failover.md) also across failovers. Not for a call without a request ID, or behind a proxy | The routing page had the outdated, weaker statement. The table of errors names both exceptions |
| C12 | `UNAVAILABLE` "has no effect" | [Fixed](bugs/no-effect-after-a-write.md): the message says whether the call has written | The lag limit's page now says that only the limit refuses none |
| C13 | Writes continue without both standbys | Only with a lease | The page separates the two cases |
| C14 | A losing branch sends no message | It can, after a loss that an operator causes | One section lists the outcomes. One was [a bug](bugs/parent-gets-a-rolled-back-result.md), now fixed |
| C15 | A multi-site step never rolls back | It does after `declare-lost` or a restore | Promise 1 names both |
| C16 | Conditions of a reopening | Those of the reconciliation page, a stop marker and the size limit | That page has all, and the promise links to it |
| C17 | `NOT_FOUND` for another branch's token | `UNAVAILABLE` while undecided, without a time limit | [Already fixed](bugs/final-answers-to-activity-reports.md) |
| C18 | An update's retry after a later chain has closed | The original outcome for an SDK's ID, `NOT_FOUND` for a chosen one (`UpdateAcrossChainsTest`) | The guarantees are right. The README's row needs that condition |
| C19 | Assumptions of storage | All three apply | Added to the guarantees. Two have known issues with expected failures |
| D1 | Rates and worker versions | A configured rate covers all versions, and a worker's rate one | All three pages say which |
| D2 | Refusals over HTTP | [Fixed](bugs/k11-abandoned-http-attempt.md), except behind a proxy | The HTTP page says so |
| D3 | "Survives every failover" | As C9 and C10 | The schedules page links to the exceptions. The changelog of 0.4.0 is history |
| D4 | The size of an HTTP body | 1 MiB | The first paragraph says so. The budgets of JSON conversion were sized for it, so it was not raised |
| D5 | `writer` in other namespaces | The role is checked, and such a command fails anyway | Sentence removed |
| D6 | Listing namespaces | Two calls | Both are named |
| D7 | The loss of one node | With `replicas: 1` it needs a restore | A row of its own |
| D8 | A deleted run "disappears" | The archive still serves it by run ID | The retention page says so |
| D9 | Schedules without a standby | They wait under lag, and not if no standby could take over | Both conditions are named |
| D10 | Queue statistics | [Fixed](bugs/backlog-omits-partitions.md): `UNAVAILABLE` instead of a part. Rates cover 25 to 30 s | Stated once |
| D11 | "No SDK call fails" at SIGTERM | An old query of a Core SDK fails if it outlasts the shutdown timeout | The page names the case and the setting |
| D12 | The first site of an upgrade | Its namespaces can move to any site | Step 1 says so |
| D13 | .NET and Ruby | Untested | The workers page says why they are named |
| D14 | Paused workflows of a faulty build | [Already fixed](bugs/pause-runbook-and-lease-alert.md) | |

## A wait by workflow ID

If the site has only an earlier, closed run, the wait returns that run's result. The manual states it, and it is [an open bug](bugs/wait-gets-an-earlier-result.md).

## Procedures

Each was followed once on real processes.

| Procedure | Change | Run |
| --- | --- | --- |
| Full disk | New. The alert advised a shorter retention, which frees nothing for 24 hours | One node on 1,000 MiB refused the 384th start of 1 MB. A start succeeded 22 s after the batch deletion. Steps 2 and 5, and more disk space, were not tried |
| Drain | Two steps lacked their commands | Three sites of one node. East was drained, killed, restarted, undrained and made active. Both signals from that time arrived |
| Faulty build | The pause and the unpause are steps | Python workers, one pinned and one auto-upgrade workflow for each of the override and the reset. No step ran on the faulty build after the pause |
