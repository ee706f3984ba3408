# A model's audit of the promises

A model that wrote neither the server nor `anabranch check` did this audit and wrote this page. It
read the requirements, the docs and the administration protocol, and none of the checker's code.

**Result.** Twelve runs recorded 3.0 million calls. They found one violation of promise 2, which is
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
