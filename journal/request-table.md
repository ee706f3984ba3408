# One table recognizes retries

## Problem

Retries were recognized by the run's state, a scan of all run rows, call receipts, a list of earlier origins, hashes of excluded updates and a map in each node.
Each had a boundary, and each boundary gave a wrong answer:

| Input | Wrong answer |
| --- | --- |
| Resets exclude over 2,000 updates, pass over 200 runs, or number over 32 | An earlier update ran again |
| An SDK retries an update-with-start after its chain has closed | A second chain ran the update |
| It repeats an admitted update-with-start at another node during a backlog | `RESOURCE_EXHAUSTED` for a running workflow |
| It retries a start after a later chain has closed | A second run, as on Temporal |

## Design

`RequestRows` derives all rows from a transition, and decisions read them through `RequestTable`. The new entries are call receipts, which release 0.3.0 also
turns into rows. So they need no format check, and a standby that is upgraded later has them.

| Request | Entry | Written |
| --- | --- | --- |
| Start, reset | Run, first run, status | When another start or reset replaces its run. Until then the state has it |
| Update | Transition, under its origin run | At its acceptance, and by each reset that inherits or reapplies it |
| Update-with-start | Run, first run, origin run | At its admission or join. It counts once the origin has the update's entry |

A reset run stores, for each ancestor origin, the last transition that it descends from. An entry counts if it is not later. Nothing lists what a reset excludes.

## Options

They were compared by counting reads and rows, not by a benchmark.

| Option | Result |
| --- | --- |
| A row at every start | One more row for each workflow, which most never read. The chosen design writes none, and 2 bytes in the first record |
| A row for each excluded update | The reset must read every abandoned run, which caused the cap of 200. It is also wrong: a later reset of an abandoned run must bring its updates back |
| Write the entry of an update-with-start at acceptance | The state would need a list of waiting requests, with a cap. Stored receipts date from admission and need the check anyway |
| Trust the receipt from admission | [Tried earlier, and wrong](bugs/aq-1-update-with-start-answered-by-earlier-chain.md) |
| Ancestors as rows | Each new update of a reset chain would read them all. In the state they cost about 50 bytes for each reset that follows a continue-as-new |
| Look up every start and signal that load refuses | A refusal would cost a workflow load, which is the resource that is short. Only updates are looked up, because SDKs repeat them in normal operation |

## What remains outside the table

- `StartLookup` scans run rows for a workflow ID that an earlier release has used, on the same calls as that release. Its origin lists and hashes are still read.
- `RequestSearch` answers another question: whether any branch of a site that is not active has a request. A lost run's start has no entry, and a termination no request ID.
- `RefusalTable` holds refusals that must not write a transition.

## Found on the way

- A load of an unsealed workflow restored the hashes of inputs, but not those of call receipts. After a crash the filter denied a stored receipt, and the call applied twice.
  `RetryOutcomeTest.receiptThatFollowsTheStoredHeadIsFoundAfterARestart` failed before the loader used `RequestRows`.
- The first version let a repeated plain update move to a later chain, as an update-with-start does. `RepeatedCallScenarioTest.updateSparesTheNextRun` caught it.
