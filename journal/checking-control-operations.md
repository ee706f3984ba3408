# Checking control operations

## The problem

Release 0.3.0 passed the simulator and `anabranch check`, although an ordinary failover dropped acknowledged updates and ran steps after
acknowledged terminations. Both tools had the server's own definition of correct: an input may roll back if it is re-injected or listed.
Their updates returned their own IDs, so a second execution had the same result as the first.

## The new checks on the old server

The simulator ran seeds 1 to 300 on the server of 35d1c5df. For these counts a violation did not end the seed, and the
condition that two sites store a result was off, because every early acknowledgement would violate it.

| Violation | Seeds of 300 |
| --- | --- |
| An acknowledged control operation rolls back or changes its result | 138 |
| An activity follows a control operation that loses | 84 |
| An earlier signal opens a run after an acknowledged stop | 36 |
| An activity is dispatched after an acknowledged termination or deletion | 27 |
| A finally refused request takes effect | 3 |
| `NOT_FOUND` while an acknowledged start is stranded | 1 |
| Any of these | 143 |
| Any earlier invariant | 0 |

The last two are rare. The old server answered `UNAVAILABLE` for two minutes after a failover, and few simulated outages are longer.

The outage round of `check --scenario failover --outage 30s` ran once on 0.3.0. Of 492 acknowledged control operations, 65 lost their original effect.
There were 66 steps or open runs after a stop or a lost operation.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| How is an effect identified? | The server's receipts: a wrong receipt would then pass | A unique text in the request, such as its reason. A stop can succeed without an event, so its answer must be true of a winning state during the call |
| When is a rollback found? | Only when a failover hits the operation | Also at once: two sites must store the result when the client gets it |
| Which workflows does the checker control? | The existing ones: concurrent clients make almost every refusal legitimate | New ones, each with one sequential client, so every answer is predictable. The simulator covers concurrency |
| Where does the outage go? | Among the eight failovers: a site that never returns takes their rollback records with it | A second round |

## Wrong guesses

These versions of the checks failed a correct server.

- A deletion leaves no current run. It first terminates the run, and a start can commit before it deletes that.
- A deletion leaves no run at all. It leaves those that a reset or a replacement had terminated.
- The step after a cancellation is in the final history. The cancellation stands, but the workflow task that scheduled the step can roll back.
- A refused update has no effect in any run. An update ID is valid in one chain of runs, so a retry by workflow ID is a new update once another chain has started.

## What they found in the new server

- The repeat of a stranded activity result was acknowledged after the winner had completed the step with another result. The existing `LagWindowRule` found it.
- The retry of an accepted update that named its run got `NOT_FOUND` once another chain had started: 3 of 600 seeds.
- A paused node halted as an old disk copy when it resumed after its replacement: about 1 seed in 50.

## Cost

One core runs about 11 seeds per minute. A profile was flat: the invariants and the ledger take 15%, and no method takes 3%.
