# The retry of an update reached another chain of runs

An update's input ID contains its chain. A request that names no run goes to whichever chain is current, so its retry can have another input ID.
The tests are in `UpdateAcrossChainsTest`.

| Symptom | State |
| --- | --- |
| A lost update stayed in `rollback dropped-inputs` after another chain or a reset run had accepted its repetition | Fixed |
| The retry got `NOT_FOUND` from a closed later chain | Fixed for the random UUIDs that SDKs generate |
| The retry ran in an open later chain | Tried. Temporal does the same |

## Fix

Each acceptance gets a second entry in the request table, under a 128-bit hash of the update's ID, name and arguments. It derives from the transition, so no record is added.
Only reports and refusals read it. The 136 lines that release 0.3.0 had for this needed a seek per chain, and let one repetition clear any number of lost updates.

## Acceptances of earlier releases

They lack that entry, so after the upgrade a repeated update was listed as dropped again, and a retry got `NOT_FOUND`. `upgradedSiteMatchesAnEarlierRepetition` showed both.
`LegacyUpdates` derives the entries at the read, from each chain's own row and its transition, or from the digest of 0.3.0 after a purge. That restores the seeks per chain, for reports and refusals only.
A backfill would read every input row of the store, and leave the answer wrong until it had finished. A purged acceptance of 0.2.0 has neither arguments nor digest, so its lost update stays listed.

## A reset inside the chain

Seed 2100603: a reset reapplied a completed update, the new run was terminated before it accepted it, and the retry got `NOT_FOUND`. A reset that excludes updates had the same effect.
Every `NOT_FOUND` now looks for an equal acceptance in the request's chain, on abandoned runs too (`UpdateAfterResetTest`).
Seed 2101472 was the invariant's error: a reset of an earlier chain's run replaces the chain, as a start does.

## Why the rest has no fix

Compare two clients. One sends an update, loses the response, and retries after someone has replaced the workflow. The other gets the response, restarts the workflow and
sends the same update on purpose. The server receives the same bytes in the same order, and must run the update only for the second.

| Option | Result |
| --- | --- |
| Treat an equal request with a random UUID as a retry | Built in 54661db5, and removed in f888136b. `reusedUpdateIdRunsInTheNextChain` failed: a program that uses an order's UUID as its update ID loses the update without any fault, and is told that it succeeded |
| Use `Request.request_id` | The Java SDK 1.42 sets it only inside a Nexus operation |
| Record that the response has left | Not built. It costs a transition per update, and a response can be lost after it has left |
| Record that the client has acknowledged the response | Not built. A crash before that record discards a new update, and a proxy acknowledges for its client |
| Recognize retries for a limited time | Not built. It narrows both errors, and removes neither |

A refusal runs nothing, so answering it with the earlier outcome discards no update. That is done only for random UUIDs: `approval` sent to today's closed run must not get yesterday's result.

## A second attempt

A model that had not written the argument above tested its premise, that a retry has the same bytes. A mock server answered one update with `UNAVAILABLE`, then with the
stage `ADMITTED` and a run ID, and then with `ACCEPTED`. It recorded each request and its headers.

| SDK | After `UNAVAILABLE` | After `ADMITTED` |
| --- | --- | --- |
| Go 1.53 | The same message, with the header `x-retry-attempt: 1` | The same message, without that header or the run ID |
| Python 1.38 | The same message and headers | The same message and headers, without the run ID |

So the manual's "no SDK marks a retry" was wrong for Go. The header still gives no fix. None of these was built:

| Option | Why it fails |
| --- | --- |
| Answer a marked retry from the earlier chain | The header says that this call has had an attempt, not that the earlier acceptance was that attempt. A program that reuses an update ID in a new chain, and whose first attempt meets a failover, would lose its update and be told that it succeeded. Python sends no such header |
| Bind the call to a run first, by answering `ADMITTED` with the run ID | Both SDKs repeat the original message, so the run ID never comes back |
| Answer `ACCEPTED` without applying, and apply at the poll, which names the run | The stage would be false: the validator has not run. A caller that never polls would lose the update |
| Refuse an equal update in a later chain with `FAILED_PRECONDITION` | Nothing would run twice. But a final refusal promises that the request had no effect, which is false for the retry. It also breaks `reusedUpdateIdRunsInTheNextChain`, which works on Temporal |
| Compare deadlines, since the attempts of one call can share one | It depends on clocks and on each SDK's timeouts, so it only narrows both errors |

The row stays. A client avoids it by naming the run or the first run.
