# The deterministic simulator

## Problem

The promises concern rare overlaps: a commit that outlasts a lease, a second failover during a
re-injection, a power cut during a state transfer. A real-process run takes a minute, meets few of
them, and cannot be repeated. The simulator runs production nodes on one thread from one seed.

## Decisions

**Blocking calls.** Disk calls block, and one thread cannot wait. Running each virtual thread as a
continuation would be exact, but needs JDK internals. Instead a sync returns at once and charges
its latency to the calling thread, which delays that thread's next task and whatever the task
submits afterwards. A power cut can also strike inside a sync, by unwinding the task. Two flaws of
this model appeared:

- A task is charged for all its syncs at once. With 7 s syncs, one task stayed blocked long after
  the fault had ended, which looked like stalled replication in up to 20 of 36,000 seeds (500151,
  504550, 515700). The first guesses were the pacer and a cache eviction livelock, and both were
  wrong. The charge is now capped at 15 s per task.
- A direct effect of a blocked task can overtake a task that it submitted earlier. Real threads
  cannot do that. It let a peer message reach a loop before the recovered replicas did (see below).

**The store** is a treap with path copying. A snapshot, a disk image and the set of states that a
crash can leave are each a list of references.

**The oracle.** Checking only what clients see misses most violations, because few reads meet the
right moment. Reusing the server's tree code would share its errors. A ledger therefore watches
the rows that replicas apply and builds the trees itself, and each response is checked against the
tips that the site had during the call. The price is knowledge of the key layout. When replicas
began to apply merged and sorted batches, the order between versions inside a batch was lost, and
3% of seeds failed falsely until the ledger treated a batch as unordered.

**The final phase signals only runs whose script waits for a signal.** Signalling every open run
would schedule a new task, and so hide a lost one.

## Can the checks fail?

Each rule was removed in a scratch copy. Seeds ran in order from 1, at 29ff636b. The last two rows are from 0cca3e9.

| Removed | Caught by | First seed |
| --- | --- | --- |
| R1: the lease never expires | `SingleActiveSiteInvariant` | 63 |
| R1: no lease check between commit and reply, in the partition and in the router | `SingleActiveSiteInvariant` | 14 |
| R4: reply and dispatch before the commit | `SingleEffectInvariant` | 1 |
| R4: a token's transition ID is not compared | `WinningBranchDispatchInvariant` | 4 |
| R5: a transition is stored without its parent | `TransitionLedger` | 2 |
| R6: only the origin ships its log | `PartialOutage` | 2 |
| R7: lost inputs are not indexed | `SignalDeliveryInvariant` | 2 |
| R8: no rollback record | `RollbackReportInvariant` | 1 |
| R8: page tokens are not pinned | `StableHistoryInvariant` | 1 |
| Step salvage | `SavedStepInvariant` | 1 |
| Eviction of worker caches | `WinningBranchDispatchInvariant` | 27 |

This found gaps in the simulator:

- Every seed healed all sites before its final check, so nothing needed R6. A third of the seeds
  now keep a site down first.
- Without the token check, 250 seeds passed. A stale result is usually the right result, so the
  invariant now checks the branch of each accepted completion.
- At 4562a94f, 400 seeds passed without the token check again, and only the scripted test failed. A worker that receives an
  attempt which another branch has also started now first sends the result of that other task.
- Without eviction, 1 seed in 160 failed, since workers rarely moved. With workers that follow
  failovers, 7 in 250 do.
- Without the partition's lease check after the commit, 200 seeds and the scripted test pass,
  because the router checks the lease of a slow reply again. Without both checks, only the scripted test failed until the
  exemption for late acknowledgements was removed.

## Defects found in the server

A seed replays only on the commit that ran it. `regression-seeds.csv` keeps these seeds for their
deployment shapes and fault mixes.

| Seeds | Commit | Defect |
| --- | --- | --- |
| 146 | 2c439db | A child has the same run ID on every branch. Once the winner's run was superseded, the loser's row hid it, and it read as rolled back. |
| 1170, 200556 | d04d8ea, e2225a4 | For the same reason a run that began after a forced failover could still be cached from another branch. Core workers mixed two branches. |
| 83, 199, 202092 | d04d8ea (199), e2225a4 | A resent start message started a deleted child again under the same run ID, and its steps ran again. |
| 517, 649 | d04d8ea, a23f7b5 | A child's result reached a parent that had closed on the losing branch, and was dropped. After the rollback the parent waited for ever. |
| 526 | d04d8ea | Waiting tasks were announced only to active members, so workers on a draining node never got them. |
| 399, 537 | a23f7b5 | A retried cancel or update was applied again by the next run. |
| 94, 273, 5206 | e42498d (5206) | A peer message created an empty replica before the recovered one was added: two leaders in a term, and different rows. It needed the reordering described above, and is now impossible by construction. |
| 217 | | A restarted voter waited for a lost site, although two witnesses had seen it stop. |
| 523754 | d4fc276 | A rebuild folded buffered transitions of a branch that had lost meanwhile, and quarantined the workflow. |
| 507034 | d4fc276 | A late query task moved a worker's cache backwards, and the next query missed a signal. It was first taken for a false alarm: see [queries.md](queries.md). |
| 513962 | d4fc276 | Salvageable steps were dropped when their run was superseded, although a later switch made it current again. |
| 514311 | d4fc276 | A re-seeded site showed a deleted child as rolled back. |
| 627854 | e3d6fa2 | A child's start lost to another root of its ID, and was refused without a word to the parent, which waited for ever. |
| 645139 | e3d6fa2 | A standby listed a deleted run that had started and ended in one transition. |
| 2220341 and 7 more | 555e2f5 | The fix for 507034 missed a run that had been superseded. |
| 2231763 | 555e2f5 | A paused node kept a started task, and gave it to a later poll after a retry of the step had been saved. The leader now confirms such a task first. |
| 4223441 and 6 more | dd34b59 (500151, 514311) | A site that had a purge boundary learned nothing of a losing branch before it from a namespace copy, yet adopted its watermark. The rest of that tail would have waited for ever. The copy now carries the tree and the pending inputs. |
| 4245723 | before a5db9fd | The active site switched branches after a Core worker had cached a query's replay, and the worker still counted as evicted. See [worker-caches.md](worker-caches.md). |
| 6211487 and about 1 in 350 | 0cca3e9 | Sealing the head of a workflow whose run was deleted computed a negative event count, which halted the node. |
| 6230196 | before 0cca3e9 | The fix for 4223441 moved the purge boundary before the rebuild compared old and new runs, so a freed run stayed in the list. The head now keeps the boundary that the indexes reflect. |
| 8210066 and about 1 in 60 | 0c8b854, with the new check | The count of runs was too low. Deleting a lost run, or an earlier run twice at once, subtracted a run that was not counted. No invariant had read the count. |
| 7002713 | 0cca3e9 | An isolated site took both peers for trimmed, and freed the history of a deletion that only it had. The winner forked inside that history. With that fixed, the seed found a second defect: when two sites copied to each other, a boundary that one had just received hid its stranded tail from its own copy. |
| 7006104 | 0cca3e9 | A worker with a sticky task lacked the run, moved during a forced failover, and fetched another branch at the new site, which later accepted its decision. Such a task now runs again with the full history. |
| 7006207 | 0cca3e9 | Re-injection read a page of inputs before a switch and applied it afterwards, ahead of the earlier inputs that the switch had lost. |
| 8221216 | 0c8b854 | A query of the current run stayed with that run after a switch, on whose branch it had closed before the query began. |
| 7 seeds | e3d6fa2 | With one voter down, a member that began a state transfer lost its vote, and a node with a stalled disk let its witnesses' notes lapse. |

The frequent ones were in features that connect workflows. Those in the rebuild and salvage of one
workflow ID appeared about once in 10,000 to 40,000 seeds.

## False alarms

| Symptom | Cause | Change |
| --- | --- | --- |
| A task came from a transition older than the poll | The server hands a recovered task to a later poll | The task's branch must win during the call, and a token is delivered once |
| A signal arrived twice | A client retried after the first run had been deleted | Allowed only for a client's retry after a deletion |
| The old site acknowledged a late commit (315164) | It had relayed the call, and the new site had its own copy | Applies only if no other site has the write |
| No witness vouched after a power cut (616036) | A stalled sync was still in progress, so the witness's durable note was seconds old | The outage begins only when no disk call is stalled |
| Replicas differed | One was in a state transfer | Such a replica has no log position |

## A clean run

Seeds 30000 to 34999 pass on a4b08d0. They exercised:

| What | Count |
| --- | --- |
| Failovers: forced, automatic, graceful, aborted | 7,951; 1,214; 1,036; 44 |
| Transitions; rolled back | 1,773,818; 126,723 |
| Forks; rebuilds | 14,241; 17,412 |
| Steps; salvaged | 172,891; 2,156 |
| Inputs re-injected; late signals | 23,060; 1,331 |
| Transitions that arrived before their parent | 2,228 |
| Disks wiped, old or corrupt; state transfers | 597; 3,233 |
| Partial outages | 1,609 |

Seeds 40000 to 46999 pass there too. 12,000 seeds are too few to exclude defects as rare as the
last ones found.

## Cost

The goal was 0.2 s of CPU per seed. It is missed: 5,000 seeds took 0.46 s each on a busy 32-vCPU
machine, JIT compilation included, for about 38 virtual seconds and 350 transitions. The profile is
flat. The invariants take 14%, the virtual store 7%, the scheduler 5%, and production code the
rest. Comparing replicas by checksum instead of by sorted map removed 9%. Shorter runs would be
cheaper but would rarely hold two failovers, each of which outwaits a 5 s lease.

## 100,000 seeds

Seeds 1000000 to 1099999 on 9c4fd40 had three failures.

| Seed | Cause | Change |
| --- | --- | --- |
| 1035814 | The response that carried a cache eviction was lost, and the server took a second of silence as success. A Core worker then decided from a losing branch. | An unconfirmed eviction is sent three times. That made the fault rarer, not impossible. Only a reply counts now: see [worker caches](worker-caches.md#silence-is-not-a-confirmation). |
| 1010214, 1015915 | False alarm. The old site committed a start late and did not acknowledge it. It relayed the call, and the new site returned another run. | A start that returns a run of another site acknowledges no local transition. |

The same 100,000 seeds all pass on 488af7f. b9a7cff then narrowed the new exemption, and has run only the
build's seeds.

## Review of the narrowed checks

A second model read the changes under "False alarms". It found that 507034 was a real defect, and that four checks had
been weakened more than their false alarms required.

| Check | Was | Is |
| --- | --- | --- |
| Late acknowledgement | Exempt if any other site had the write | `RelayLog` matches requests and responses in the frames between sites. The check applies to the site that answered, and has no exemption |
| Partial outage | Waited for every stalled disk | Waits only for the disks of a site that is about to lose power |
| Replica comparison | Skipped a replica in a state transfer, and nodes that were not ready | Every member must catch up, and a former member must be empty. The metadata groups are compared too |
| Reads | Forbade redirection, and descriptions were not checked during a run | Both can be relayed, and are compared with the site that answered |

The stricter checks passed 8,000 seeds without finding a defect. Two first attempts at them were wrong. The metadata groups are never
idle, so their replicas may be four entries apart. A wait for the result of the current run stays with that run, and so can end with
its rollback.

Each site's count of runs must also equal its list. Agreement on the term of each applied index is now checked at every batch. It is reset when a script replaces most disks of a site.

## Reaching the limits

The steady workload has at most nine workflow IDs and short histories, so it never filled a backlog window of 64 tasks, a rebuild
slice of 256 transitions or a replication segment of 128 KiB. Making some thirty constants configurable would test sizes that
production never uses, and would miss each new constant. One seed in eight instead adds bursts that exceed the real sizes. The
workflow cache, the checkpoint interval and the timer batch already vary by seed.

Counting what the seeds exercise showed that 100 seeds made no full copy of a namespace, although a fifth of them had a log limit of
1 KiB. Trimming needs a minute, and no fault lasted that long. A lost site now stays down for 65 s in those seeds, and 100 seeds
make 8 copies. That found the defect of seed 4223441 at once.

A run counts as out of order when the transition that starts it arrives before its parent. That is a lower bound, since a stream
waits at the first missing parent.

Seeds 11000000 to 11009999 pass on ad6cae4, with all of these checks. They exercised:

| What | Count |
| --- | --- |
| Forks; rebuilds; runs out of order | 32,834; 42,034; 639 |
| Steps salvaged; inputs re-injected; late signals | 8,604; 60,499; 2,592 |
| Children; updates; resets; scheduled workflows; expired runs | 54,799; 22,759; 14,137; 27,142; 47,007 |
| Queries; relayed reads | 171,212; 5,908 |
| Bursts; full copies of a namespace | 2,246; 1,039 |

## Second review of changed checks

A model that had changed none of them read every edit to a check or test since e733575.

| Change | Verdict | Now |
| --- | --- | --- |
| A rollback record may omit freed transitions | Needed, but too wide. It did not require a purge, and one omission disabled the check of all steps | The site must have purged each omitted transition by the time of the switch. The steps of the others are counted |
| A state may lack its deleted run | Needed, but too wide. One reclaimed tombstone excused every later deletion of the ID | Only a run that a reclaimed tombstone on the same branch had deleted |
| A wait on the current run may end with a rollback | Needed, but too wide. Any lost run of the ID excused it | Without a page token, the lost run must have been current during the call |
| The term check resets after most disks are replaced | A new check. It also reset after replacements that had each been repaired | A node that is ready no longer counts |
| `awaitTombstone` ignores transitions with inputs | Needed while a site is behind the log | The exemption ends once that site has caught up |
| Metadata replicas may be four entries apart | Accepted. They were not compared before, and partitions must be equal | |
| Late acknowledgements are checked at the answering site | Accepted. It covers every call that the old check covered | |
| `RetentionCasesTest` expects input IDs to outlive their run | Accepted. That is the new promise on retries, and `TombstoneCasesTest` requires their expiry | |

Nothing else was loosened. The scripted tests and seeds 31000000 to 31000399 pass with the narrower checks.

An old seed no longer replays its defect, so each fix needs a scripted test. Tests were matched to the defects above by name, and five
fixes were removed in a scratch copy.

| Seed | Scripted test |
| --- | --- |
| 146, 513962 | Added. Each fails without its fix |
| 6211487 | Added, as `RecentEventsTest` |
| 526 | `MatchingTest` fails without the fix |
| 523754, 7006207 | Both need a switch during one read of the store. Added later, as `SwitchDuringReadCasesTest` |
| 514311, 645139, the second defect of 7002713 | Added later, as `PurgeCasesTest` |
| 94, 273, 5206 | None. The order of start-up excludes the defect |

## Reads at a site that forwards writes

A standby relayed the read of a run that had not arrived, and `StableHistoryInvariant` compared such a read with the site that
answered it. That accepted a breach of promise 2, which the audit then found. Reads now come from the site's own replica, and are
compared only with it. One exception returned after 24 of about 85,000 seeds failed (11024182, 11019683): a wait for the current
run's result can end with the rollback of the run that the active site named during the call. The events must still be local.

Seed 11056390 found a child that the winning branch had deleted and purged. A losing branch then arrived with the same run ID, and
the run read as rolled back. It now reads as not found, for as long as it is the last deleted run of its workflow ID.

## A retry that spans a failover and a failback

Seeds 11023059 and 11040934 failed `SingleActiveSiteInvariant` on 127d8f3. The first guess was a missing lease check on the reply path.
The traces show a correct server and a wrong check.

| | 11023059 (signal) | 11040934 (start) |
| --- | --- | --- |
| The first call fails with `UNAVAILABLE`, its write uncommitted at east | 29.6 s | 13.6 s |
| The client's last retry begins | 30.7 s | 18.6 s |
| The successor writes | 30.8 s | 18.0 s |
| The write commits at east, and is not acknowledged | 33.4 s, version 20 | 23.3 s, version 10 |
| East is active again and writes | 36.28 s, version 30 | 31.67 s, version 20 |
| The retry succeeds as a duplicate, with the write on the winning branch | 36.37 s | 31.69 s |

The check attributed a reply to any matching transition that committed during the call. It already accepted the same reply to a retry
that began after the late commit. The server has no better answer: it holds the lease, and the write is in the winning history.

The check now accepts a late transition only if its partition has activated a later version of the same site, that version had no
successor yet, and the transition was on the winning branch there. `SingleActiveSiteInvariantTest` violates each condition in turn.
The check of dispatched tasks is unchanged.

## Replicas without a status

Seed 11042593 failed `PartialOutage`: central stored nothing after 22 s. The first guess was a stalled full copy, but its partition
had no leader. Central lost power with stalled disks, and the stall delayed the start of its replica loops from 23.4 s to 38.4 s.
A replica had no status before its first cycle, so the nodes reported no recovering replica, and the outage began at 37.7 s. It took
central-2, the only local witness of the last marks of central-3 (central-1 had mark 27 of 38). The group then waited for central-2,
as `docs/internals/storage.md` specifies for a survivor that had stopped earlier.

The defect was the report, which readiness and `DiskWitness` also read. A replica now has a recovering status from its construction.
The check is unchanged. With the fix the seed has the same stall, and its outage begins after the election at 38.3 s.
`OldDiskTest` covers the status.

## A worker that moves without a failover

On later code, seed 8210066 met a case that had been only an assumption. A worker with a sticky task moved to a standby, fetched a losing branch
there, and its relayed completion was accepted. Such a completion now fails the task, which runs again with the full history. The cost: a local
activity that outlasts a workflow task at a standby starts again at the active site. A worker that moves away and back within one task is still not detected.

## Scripting a race with one read

Three old defects need an event during one read of the store, which takes 2 ms. A sweep over timings would go stale like a seed.
A script now holds the next background task that a named class submits, and waits until it has been held, so a test that no longer
reaches its race fails. Each of the five scripts fails without its fix.

The script for 7006207 also failed with its fix. A pass remembered the tip from before it re-injected a page, so it missed a switch
that lost only that page, and delivered the next page first. No random seed had found that.

## Tombstones and client retries

The tombstone retention of 24 hours never ended within a seed, and `RandomTombstoneTest` has no retries. One seed in ten now has a
retention of 15 s. A retry after that may rightly apply twice. Instead of exempting it in the invariants, these seeds limit retries
to 6 s and clock shifts to 2 s. A trial with 8 s and neither limit reclaimed 8,063 trees in 300 seeds without a failure.
