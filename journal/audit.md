# A model's audit of the promises

A model that wrote neither the server nor `anabranch check` did this audit and wrote this page. It
read the requirements, the docs and the administration protocol, and none of the checker's code.

This page has four audits. The [fourth](#fourth-audit-the-final-code-of-release-040) covers the current code.

**Result of the first.** Twelve runs recorded 3.0 million calls. They found one violation of promise 2, which is
fixed, and one undocumented exception to it. The last four runs, on the three commits marked final, passed every rule.

## Method

One client process drives all three sites and records each request and reply on one clock. Workers
run at every site: the Java SDK 1.42 behind a recording interceptor, and the TypeScript SDK 1.28
behind a recording proxy. Each TypeScript worker is killed every one to three minutes. The harness
was written for this audit and is not in the repository.

- **Namespaces:** one replicated, one replicated with `forward-writes`, and two that exist at one site only.
- **Ledgers:** 200 long workflows per namespace take signals, updates and queries, run activities,
  local activities and timers, and continue as new after about 20 steps.
- **Orders:** 400 workflow IDs per namespace are started again and again, also by signal-with-start.
  They get signals, cancellations and terminations, and some start a child. Sites therefore create rival runs.
- **Traffic:** open loop, 120 to 450 client operations per second, Zipf with exponent 1. One write in
  six goes to a random site, and retries keep their request ID and change site.

Every execution of an activity returns a random value, which the workflow puts into the input of its
next activity. A history thus proves which execution each decision came from, and a worker that mixed
two branches leaves an input that its branch cannot explain.

After the faults, all workflows must close. The harness then reads every branch of every workflow ID,
and each site's histories, rollback records, late signals and lag windows. A separate program applies
36 rules. For each rule, a record was damaged in one way, and the rule reported it: 36 of 36.

## The promises

| Source | Promise | Check |
| --- | --- | --- |
| Guarantees 1 | A saved step is not dispatched again at that site | No dispatch of the same run and input follows its acknowledged completion |
| Guarantees 1 | Its result stays, or a rollback record lists it | Each acknowledged result is looked up in the tree and the records |
| Guarantees 2 | One open run | Lists, interleaved descriptions of two runs, and the winning branch |
| Guarantees 2 | Events change only by a reported rollback | Each read extends the site's previous one, or a `BRANCH_SWITCH` of that site covers the event and the time |
| Guarantees 2 | Pages do not mix branches | Paged reads have consecutive IDs and obey the rule above; some failed with "Current branch changed" |
| Guarantees 3 | Only the lag window rolls back; a graceful failover rolls back nothing | Each lost range is above the watermark of a forced or automatic failover, and no lost write was acknowledged before the window's start |
| Guarantees 3 | An accepted signal reaches the winner once, or is reported late | Count per request ID; no input is invented or stays pending |
| Guarantees 3 | Signals of one losing branch keep their order | Their positions on the winner |
| Guarantees 3 | Updates, cancellations and terminations are carried over once | Count per request, or a reported refusal. Cancellations are checked only against duplication if the workflow ID has another |
| Guarantees 4 | Tasks of a losing branch are not dispatched | An activity descends from a transition of the dispatching site's current version; a workflow task has that version |
| Guarantees 4, matching | No result or cached state crosses branches | Results match their scheduled inputs, and decisions follow from their branch |
| Guarantees 5 | Only the confirmed active site writes | Acknowledgements and dispatches lie in the site's active interval, versions never decrease in real time, an isolated site acknowledges nothing after 5 s, and refused writes are not stored |
| Reconciliation | The highest version wins, sites converge, no run is stuck | Equal trees and histories at all sites, every lost event reported at every site, no open or failed run |
| Storage | An acknowledged write survives power cuts, wipes and old disks | The rules above, in the namespaces of one site, where nothing can roll back |
| Matching | A query reflects earlier acknowledged signals | The answer against the winning branch |
| README, failover | A dead site is replaced in about 8 s | The longest pause in acknowledged writes was 7.3 s |

`docs/guarantees.md` maps each of the five promises to rules, invariants and tests, and every class
that it names exists.

## Runs

Local runs had round trips of 40 to 150 ms and 1% loss. Their faults were kills of one node, two nodes
and a site, stops, pauses, wipes, isolation, cuts, held replication, and failovers, including two in a
row with replication held. Failovers are counted per namespace. Faults include failover commands.

| Commit | Cluster | Seed | Calls | Faults | Failovers | Events rolled back | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6bd6a44 | 3 x 3 | 770101 | 131,008 | 12 | 10 | 20,789 | Finding 1, once |
| 6bd6a44 | 3 x 3 | 770202 | 242,375 | 19 | 16 | 19,140 | Passed |
| f347cd0 | 3 x 3, tiny logs and caches | 770303 | 284,696 | 18 | 14 | 23,073 | Finding 1, 11 times |
| 9eb7f43 | 3 x 3 | 770404 | 535,162 | 25 | 22 | 63,693 | Finding 1, 31 times |
| 2117677 | 3 x 3, old disks, wiped site, two sites down | 770505 | 239,179 | 23 | 10 | 8,181 | Findings 1 and 2 |
| 127d8f3 | 3 x 3 | 770606 | 288,080 | 22 | 14 | 26,126 | Passed |
| f77170d, final | 3 x 30 | 990901 | 159,013 | 20 | 22 | 16,029 | Passed |
| 75a4497, final | 3 x 3 | 990707 | 394,182 | 24 | 18 | 33,058 | Passed |
| 71dfcdf, final | 3 x 3, tiny replication log | 990808 | 145,002 | 13 | 12 | 32,021 | Passed |

Power cuts ran on three virtual machines of four cores, each with one node of each site, and a fourth
for the clients. A cut drops unsynced writes: a control file lost its unsynced lines in every cut of the last two
runs. Log segments were 1 to 4 MiB, so that checkpoints were frequent. Some cuts came while the disks were limited
to 150 to 500 operations per second, which lengthens the time between a write and its sync.

| Commit | Seed | Calls | Power cuts under load | Result |
| --- | --- | --- | --- | --- |
| 6bd6a44 | 880101 | 189,043 | One machine, two machines, and three times all | Passed |
| 9eb7f43 | 880202 | 140,704 | Three times all | Passed |
| f77170d, final | 990303 | 237,361 | One machine, two machines, and twice all | Passed |

In the last run, writes resumed 10 to 16 s after a cut of two or three machines, including the start of the JVMs.
Commit 75a4497 adds a refactoring and a fix of purged children to f77170d, and 71dfcdf three more
fixes. The power cuts and the 90 processes were not repeated on those two. The seeds fix the order of
faults and the distribution of traffic, not the timing, so a run cannot be repeated exactly.

## Findings

1. **With `forward-writes`, a history could get shorter without a rollback.** A standby relayed the
   read of a run that had not arrived, and served the next read from its own replica: 28 events, and
   17 events 35 ms later. It needed no fault. The first run showed it once; reading a run repeatedly just after its start
   made it frequent. Commit 127d8f3 makes the standby wait for the run. No later run showed it.
2. **Promise 2 does not span the loss of all disks of a site.** While the site received its copy, four
   reads ended earlier than before or found no run. Two earlier rollbacks no longer had a record from their
   time. Nothing acknowledged was lost. An empty site cannot know what it once showed, so
   `docs/guarantees.md` now states the exception. The alternative, refusing reads until the copy is complete, was not tried.
3. **A forced failover can fail while two sites are cut from each other.** Addressed to the site that
   could not reach the global metadata leader, it failed after about 42 s. The runbook's section on
   `--force` named only a majority as its condition. It now says to address the third site.
4. A connection reset once logged Netty's "exceptionCaught() reached the tail of the pipeline" as a
   warning, in the 90-process run. It had no other visible effect, and is not fixed.

## Wrong guesses

Three reports were errors of the audit's rules. Each was traced in the history before the rule changed.

- A signal's event can have a later version than the site that accepted it, because a buffered signal
  gets its event when it is flushed. The rule now takes the version from the rollback record or from an
  unbuffered event. The remaining writes, about one in eight, have no version check, only the check of the active interval.
- A re-injected update is accepted again, so it has one origin per branch. The rule takes the lowest.
- A worker at a standby received a workflow task of the active site, in the response to a relayed
  completion. That task is on the winning branch. The rule now knows how a task arrived.

## Not checked

- The target scale, histories of 40,000 events, the pacing of rebuilds, and every speed figure.
- Runs longer than seven minutes, and growth of memory, threads or file descriptors.
- Retention, tombstones, deletion, backups, retiring a site, `retry-steps` and `deliver-signal`.
- Schedules, batches, standalone activities, limits, security, and the Go and Python SDKs.
- Clock skew, corrupt or full disks, and torn writes inside a 4 KiB block.
- A power cut of one site while the others keep running. Each machine held a node of every site, so a
  whole site lost power only together with the others, and no power cut caused a failover.
- That a local activity is not repeated, and the status code that a stale task token gets.

## Second audit: multi-site durability, repeated steps and routing

A model that wrote none of the code ran this audit too. Eight runs recorded 138,543 calls, 59,692 activity executions and
41 failovers. No acknowledged signal was lost or duplicated, and no multi-site step ran again after its acknowledgement.
A finding below is **not fixed** unless it says so.

**Method.** Three sites of three nodes had round trips of 40 to 150 ms, 1% loss and a workflow cache of 128 KiB. A Python client
(SDK 1.38) and two workers each in Python and Go (SDK 1.53) used default options and the address that follows the active site.
They ran 300 long workflows and 150 reused workflow IDs, with signals, updates, queries, timers, children, continue-as-new
and two activity types, at 35 to 70 operations per second. The faults were kills, pauses and isolation of nodes and sites, one
wiped node, killed workers, held replication, and graceful and forced failovers. The harness is not in the repository.

| Source | Promise that a separate script checked |
| --- | --- |
| Guarantees 1 and 3 | An acknowledged step repeats or rolls back only inside a lag window, and a rollback record lists it |
| Guarantees 2 | A list has one open run per ID. A site's history changes only by a recorded branch switch |
| Guarantees 3 | An acknowledged signal or update is applied once, or reported as late or dropped. Outside lag windows, answers match the final state |
| Guarantees 4 | Each decision follows from the results on its own branch |
| Convergence | All sites end with identical histories, and every workflow finishes |
| Multi-site durability | An acknowledged result stays and is not repeated. All attempts share a run ID and an activity ID. A multi-site namespace loses nothing acknowledged |
| Repeated steps | Each site lists every step that ran twice, and a `repeated` step did run twice |
| Routing | Clients and workers follow failovers through one address, and a refused write has no effect |

| Commit | Namespace settings | Calls | Failovers | Events rolled back | Findings |
| --- | --- | --- | --- | --- | --- |
| 2ae2657 | One marked type | 32,651 | 9 | 22,375 | 1 (29 of 734 steps), 2 |
| 2ae2657 | Multi-site, forwarding | 20,334 | 6 | 1,889 | 3 |
| 1f80fc1 | One marked type, salvage by input, forwarding | 22,272 | 6 | 9,781 | None |
| 1f80fc1 | Default | 12,413 | 4 | 9,744 | 1 (25 of 465) |
| e37f006 | One marked type | 21,633 | 7 | 8,469 | 2, 5 |
| e37f006 | Multi-site, forwarding | 6,166 | 3 | 1,067 | None |
| e37f006 | Default | 11,535 | 3 | 11,409 | 1 (21 of 533), 2, 4 |
| 125dc76, final | One marked type | 11,539 | 3 | 6,196 | 2 |

1. **`rollback steps` omits the steps of a child that is started twice.** The parent's first start rolls back, and a later run of the
   parent starts the same workflow ID again. Both runs are on the child's winning branch, so their steps are not matched, and the
   parent can get a signal from each. The namespace's report says `INCOMPLETE`, but the child's says only "No repeated steps."
   In the first run a marked step completed twice in this way. Since 9470971, only namespaces with default durability and no marked type showed it.
   **Fixed:** steps are [matched through the starts of children](repeated-steps.md#a-definition-of-one-step). `OrphanStepsTest` covers it.
2. **A `repeated` row can include another step.** A lost step that ran once, with another input, makes it "repeated x3" instead of x2.
   **Fixed:** a `repeated` row has one input. `repeatedStepExcludesALostStepWithAnotherInput` covers it.
3. **Three signals got `NOT_FOUND` in an open lag window, and were delivered later.** The likely cause is a first attempt that the
   old site had stored. Fixed, except where the start is stranded too: see [refusals-after-retries.md](refusals-after-retries.md).
4. **A parent can adopt a child that no longer exists.** After two failovers, the starts of two orphans had rolled back too. The
   parent adopted them and at once saw them as terminated, although their workflow IDs had no open run.
   **Fixed:** the parent [gets a new child](messages-between-workflows.md#orphans-that-cannot-be-adopted). `OrphanAdoptionScenarioTest` covers it.
5. **A start got "already started", and took effect 3 s later,** when a paused node resumed. That node probably held an earlier attempt.
   Fixed: see the same entry.

In the second run the harness stopped its workers while one workflow was still working through a backlog, so that workflow did not
finish. Its acknowledged inputs were each in its history once. Go workers fell far behind in that run, and the cause was not
established. The later multi-site run had a lower rate: 35 operations per second instead of 60.

**Not checked:** the lease intervals of promise 5, the version of each dispatch, the order of re-injected signals, the TypeScript SDK,
HAProxy, schedules, local activities, retention, power cuts, old disks, two sites down, and the upgrade.

## Third audit: release 0.4.0

A model ran this audit. It had written none of the code but `PurgedInputScan`. Nine runs recorded 129,065 calls. They found one new wrong answer, which is fixed.

**Method.** It extended an earlier model's harness, which is not in the repository, and removed the exemptions that confirmed control operations made obsolete.
Three sites of three nodes had round trips of 40 to 150 ms, and shared four busy cores with the clients. Each run lasted 130 to 170 s, at 40 operations per second or less.

- Three namespaces per run got most kinds of request through Python's gRPC stubs, with retries at other sites. Workflow workers used the Python SDK 1.39.
- A Go SDK client and worker with default options ran 30 ledgers through the address that follows the active site, with checksummed payloads of up to 150 KB. The first run lacked them.
- The last four runs had a workflow cache of 256 KiB, log segments of 1 MiB and padded payloads. Their nodes packed over 20 MB into history blocks in each run.

| Source | Promise that the record was checked against |
| --- | --- |
| Guarantees 1 | A saved step repeats or loses its result only inside a lag window, and is listed. A multi-site step does neither |
| Guarantees 2 | One open run. A site's events change only by its recorded branch switch. All sites converge |
| Guarantees 3 | An acknowledged signal is applied once or is late, and lost signals keep their order. No run reopens after a later stop |
| Control operations | An acknowledged update, cancellation, termination, reset or deletion stands, and nothing is listed as dropped. A refusal is final |
| Guarantees 4 | No workflow task fails for nondeterminism. A multi-site step is dispatched only on the winner |
| Guarantees 5 | An isolated site acknowledges nothing after 5 s |
| Queries, visibility | A query has the earlier acknowledged writes. Lists, counts and attribute indexes match the histories |
| Schedules | Each time starts once, and overlap policies hold |
| Pause, drain, task queues | A paused run starts no task, and a drained site takes no write. A concurrency limit of 3 is reached and never exceeded through graceful failovers and node faults |

| Commit | Faults | Calls | Fault sequences | Rollback records of all sites | Result |
| --- | --- | --- | --- | --- | --- |
| 72105b8c | Nodes and sites | 9,477 | 5 | 499 | Finding 2 |
| 8ed3c00e | Repeated forced failovers | 16,594 | 4 | 3,632 | Passed |
| 8ed3c00e | Nodes and sites | 15,199 | 7 | 1,007 | Passed |
| 8ed3c00e | Two sites down, one-way cuts, restart of all sites | 16,235 | 5 | 686 | Passed |
| efde3fd1 | Graceful failovers, drains and node faults | 12,086 | 10 | 0 | Passed |
| bfd1caef, history blocks | Nodes and sites | 12,728 | 7 | 1,054 | Passed |
| bfd1caef | Long lag, with snapshots | 17,351 | 3 | 2,342 | Finding 1, twice |
| 0c27cfe8, new gRPC server | Nodes and sites | 14,527 | 8 | 2,844 | Passed |
| eff74353, final | Long lag, with snapshots | 14,868 | 3 | 1,629 | Passed |

1. **A schedule started a run beside an open one.** [Fixed](bugs/schedule-counts-a-rolled-back-close.md). The last run repeated that run's seed and log limit.
2. An update's retry got `NOT_FOUND` after another chain had begun and closed. That is the known issue of `UpdateAcrossChainsTest`.

A tenth run ended early without a verdict. Its script restarted one of two killed nodes and waited for it, but [both are needed](../docs/node-failures.md).

**Wrong reports.** Each was traced in the record before a rule or the harness changed.

- A signal whose retry was refused is a late signal, and the lost attempt of a retried update is `UNACKNOWLEDGED`.
- The cancellation of a rolled-back run succeeds if its chain has no open run.
- A killed worker had not recorded two reports, which looked like a fourth running attempt.
- The padding differed between the attempts of one report, so its retry rightly got `NOT_FOUND`.
- Retention had deleted the runs whose pauses seemed lost.

**Simulator.** Of seeds 3,000,001 to 3,009,000, on three commits, four failed.

| Seed | Failure | Outcome |
| --- | --- | --- |
| 3000132 | A signal reopened a run after a cancellation | Fixed |
| 3000933, 3002778 | An update's retry got `NOT_FOUND` | Both predate 84334b0c, which addresses such retries after a reset, and pass after it |
| 3007585 | A call of the script timed out | Not changed. The simulated balancer drew one node of six five times in a row, apparently the paused one |

**Not checked:** power cuts, old disks, corrupt pages, clock skew, backups and upgrades; the HTTP API, fairness, rate limits and the size of the lag under its limit;
Java and TypeScript clients; any high rate. The new rules were not tested against damaged records. No random seed was run after bfd1caef.

## Fourth audit: the final code of release 0.4.0

A model that wrote none of the product ran this audit. It changed only tests, the checker's record and the simulator. For three findings it wrote
the failing test, and for two of those a trial fix. The final code is 9937af22.

**Result.** The simulator and `anabranch check` found three wrong answers, which are fixed. Fourteen runs with the audit's own clients recorded 94,061 calls, and breached no promise.
The numbers of seeds and scenarios stayed below the goals, because eight shared cores carried only two or three clusters.

| Finding | Found by | Outcome |
| --- | --- | --- |
| A retried start began a second run, after the deletions of its chain's last run and of a later chain | Seeds 4001298 and 4002017 | [Fixed](bugs/start-retried-after-two-deletions.md) |
| A retried cancellation of a stranded start got `NOT_FOUND`, or cancelled a later run | `failover --seed 21` | [Fixed](bugs/cancel-retry-after-stop-marker.md) |
| A second reset delivered signals twice, if a workflow task had completed during the first | Seed 4012847 | [Fixed](bugs/reset-during-a-workflow-task.md) |
| The scrubber reported a torn page that the log had yet to rewrite. No client could read it | Seed 4002158 | [Fixed](bugs/scrubber-before-replay.md) |
| Retention waited 10 minutes for an archived run whose close had been stranded | The archive's run | Fixed |

### Runs with the audit's clients

The harness of the third audit got four additions. It is not in the repository.

- A third of its calls went through the HTTP API, 19,616 in all, and retries changed between HTTP and gRPC.
- With a lag limit of 2 s, no start or signal may be accepted after 5 s of held replication. That held for 529 calls.
- In a namespace with an archive in a directory and a retention of 15 s, all final histories came from the archive. The usual rules judged them.
- A Go program with default SDK options had clients and workers at all three sites. Its activities counted how many of them ran at once.

| Commit | Faults | Namespaces | Calls | Result |
| --- | --- | --- | --- | --- |
| d5a50784 | Six node kills, six graceful failovers | Concurrency limits | 15,337 | Passed. 10 of 2,607 queries timed out at one kill |
| 0cf1e370 | Three drains | 101 with `forward-writes` | 2,822 | No call failed |
| 0cf1e370 | Wiped sites, six sequences | Default, lag limit | 12,506 | Passed |
| 8b72e38e | The other three sequences, long holds | Multi-site, lag limit | 10,034 | Passed |
| 847f4523 | Nodes and sites | Archive | 3,451 | The late deletion above |
| 7c711e9d | Nodes and sites | Default, one marked type | 5,694 | Passed |
| 7c711e9d | Repeated forced failovers | Forwarding, archive | 5,023 | Passed, with limit 1 |
| 7c711e9d | Graceful failovers, drains, node faults | Concurrency limit, multi-site | 4,609 | Passed |
| 0dde9945 | Long lag, with snapshots | Default, lag limit | 7,105 | Passed |
| 0dde9945 | Three drains | 101 with `forward-writes` | 2,625 | No call failed |
| 0dde9945 | Wiped sites | Default, multi-site | 5,488 | Passed |
| 9937af22 | Nodes and sites | Default, one marked type | 6,139 | Passed |
| 9937af22 | Two sites down | Default, multi-site | 9,006 | Passed, with limits 1 and 2 |
| 9937af22 | Graceful failovers, node faults | Concurrency limit, multi-site | 4,222 | Passed |

With limits of 10 for the queue and 3 per key, workers reached both and exceeded neither in 8,597 attempts. The longest pause of that queue was 5.2 s.
No paused run started a task. The first two drains of a run moved all 101 namespaces in 12 to 15 s each.

The rules reported four documented limits:

1. An update and a signal took effect after their retries had got `NOT_FOUND`. Each had an HTTP attempt that its client had abandoned, and
   [such an attempt goes on](../docs/guarantees.md#a-proxy-can-deliver-an-attempt-that-its-client-has-abandoned). The record cannot prove which attempt it was.
   Two cases in eleven runs make this the limit that users are most likely to meet. Cancelling a call when its HTTP connection closes would narrow it.
2. The active site was killed while a standby was restarting. No site was active until it returned, because the global group [needed both](../docs/node-failures.md#restart-of-a-whole-site).
3. A site that had lost all disks had no record of a rollback that it had shown before.
4. `rollback steps` omitted the repeated steps of workflows that retention had deleted, and counted those workflows.

One report was the harness's fault: it had paused one workflow twice, and the other unpause ended the pause.

### Simulator

Seeds 4,000,001 to 4,018,000 ran on seven commits. Nine failed, and none of the last 4,000. Only the last 1,000 ran on the final code.
Two seeds in three pack histories into blocks of one or two pages. A seed costs about 2.7 processor seconds. The profile is flat: the invariants take 15%,
and garbage collection about 3% in a young JVM, so nothing was changed.

Four failures are in the table of findings. The other five, and one of the third audit, were errors of the simulator:

| Seed | Error | Change |
| --- | --- | --- |
| 4001065 | A site that has reclaimed a tombstone lacks the barrier of an abandoned activity too | `StateFoldInvariant` treats it like that of a pending one |
| 4005103, 4006389 | With a site on old disks, the global group assumed a restore. It listed an operation as dropped that was never acknowledged | Permitted in that case. Acknowledged operations must still stand |
| 4007030, 4011247 | A retried reset returned the run that a signal had reopened in place of its own | Permitted: that run takes the request ID by design |
| 3007585 | A client drew one paused node for every attempt | It avoids a node after three timeouts in a row. This seed was not replayed on its commit |

### Scenarios

The outage runs had one node per site, except the first runs of seeds 1 and 21. Each includes the eight failovers of its seed. None ran on the final code: the commits were d5a50784 to 0dde9945.

| Scenario | Passed | Failed |
| --- | --- | --- |
| `failover --outage 30s` | Seeds 2 and 4 to 7 | Seed 1 twice, and seed 3 |
| `failover --outage 3m` | Seeds 11 to 15 | |
| `failover --outage 30s --retire` | Seeds 22 to 26, and 21 after the fix | Seed 21: the cancellation above |
| `node-faults` | Seeds 2 to 5 and 11, and 1 at its second run | Seed 1 |
| `soak --duration 30m` | Once, on d5a50784 | |

Outside the hold and the failover, 10,953 of 10,989 control operations succeeded at their first attempt (99.7%). The worst run had 98.0%.

- The first run of `failover` seed 1 shared eight cores with four other clusters. 220 requests had no answer in time, which is the known issue of a starved machine.
- Its second run, and seed 3, missed the 99%, with 9 of 447 and 5 of 488. In seed 3, admission had refused them on saturated cores. The checker
  did not record the errors of seed 1, and now does.
- In `node-faults` seed 1, the logs of the replicas show that the leader of four partitions had excluded a silent voter, and was then cut off itself.
  Those partitions waited for it, as documented, and a graceful failover to that site was refused. `/ready` does not show that a running voter is excluded.
  Seed 3 had a similar wait once, also on saturated cores. Six other one-way cuts paused writes for 1.6 to 4.7 s.
- Three runs have no verdict. One was ended to free cores, and the auditor deleted the data directories of two by mistake. All three seeds passed later.

### Scripts that reproduced earlier bugs

Of 99 scripts, 75 pass and none shows its bug. They ran on commits from d5a50784 to 705e203b.

- 23 cannot set up their case: they strand an acknowledged control operation, or a delivered message. One new script replaces them. With replication held, it sends nine kinds of
  control operation and five kinds of message, and none is acknowledged or delivered. One more script needs a query that [now waits](../docs/workers.md) for a confirmation.
- Seven were adapted to a documented answer or wait. Nobody else has reviewed those changes, or the replacement.
- Another new script lets release 0.3.0 re-inject an update, and upgrades. A poll and a retry return its outcome, and it is applied once.

### Reviews

A reading of `api.http2` and `GrpcStream` found no defect. It covered flow control, the order of HPACK blocks, stream states, the size of trailers and graceful closes.
The changes to existing tests since the third audit, and six earlier ones, weaken no assertion. `CongestionWindowTest` has one looser bound, which two exact ones cover.
`BatchAbsenceRollbackTest` is the test that `TargetCall` lacked. Its four cases fail without the second read.

**Wrong guesses.** Five clusters on eight cores gave fewer results than three, because every timeout needed an explanation. `chrt` and `nice` rank processes only
within one session if the kernel has autogroups. An archive of loaded classes saved 30% of a command's start, too little to use.

**Not checked:** power cuts of real machines, clock skew, S3 as the archive's store, Java and TypeScript clients outside `anabranch check`, fairness, rate limits and any high rate.
The new rules were not tested against damaged records.
