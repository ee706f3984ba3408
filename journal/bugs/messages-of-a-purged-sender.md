# Confirmed messages that the scan after a loss missed (K6)

- **Found by** a model, from the code of [the scan](standby-backup-without-a-scan.md). Shown in the simulator.
- **Symptom.** After a restore or `declare-lost`, a target lacks a confirmed message, and its sender does not repeat it.

| Trigger | Fix |
| --- | --- |
| Wall clocks of one site differ by over an hour | [The median clock](clocks-3-timers-wait-for-a-future-timestamp.md) |
| The namespace moved to its only site before its last 200 failovers | A full list counts as a move (`FailoverEditorTest`). Such a namespace is scanned once after a loss |
| The sender was purged while the target's partition lagged at a standby | The purge waits for the effects (`MessageEffects`) |
| The purge passed the message while it was in the outbox, and the confirmation followed | The scan begins with the outbox of the purge boundary's checkpoint |
| The sender's tombstone is due, as in a backup of the previous day, and is reclaimed before the scan reaches it | The settlement barrier waits for the scan. From the code; no test shows this race |
| The sender's branch changes during its scan | The error was `INVALID_ARGUMENT`, which the scan skipped as permanent. It is now `ABORTED`. From the code |

## The purge

A partition purged a deleted sender once every site had that partition's deletion. The target's partition at a standby could still lack the effect, and the purge removed the only other copy of the message.

Each confirmation names its effect's transition. The purge now reads the range that it would free, and asks the leader of each target's partition about the highest effect. It proceeds if every site stores it,
which is the condition that it already had for the deletion. If the effect is lost, it proceeds once the branch has enqueued the message again. No clock is involved.

| Other condition | Why not |
| --- | --- |
| The settlement barrier of tombstones has passed | Deleted payloads stay for 12 hours |
| All local partitions are complete through the deletion's time | Each node polls every partition, and the result depends on clocks |
| The same, for the time of the workflow's last confirmed message | The head needs that time, which earlier data lacks |
| The local site stores the effect | A standby can get the purged sender in a snapshot |

- **Tests.** In `PendingChildCheckTest`, `signalsOfDeletedSendersArriveAfterADeclaration` was expected to fail. `signalsOfDeletedSendersArriveAfterARestore`, `deletedSendersArePurgedOnceEverySiteHasTheirEffects` and
  `signalThatIsConfirmedAfterThePurgeOfItsSenderArrivesAfterADeclaration` failed before. `deletedSendersArePurgedOnceTheirLostSignalsAreRepeated` shows that the wait ends.
- **Cost.** In a replicated namespace, a purge reads its range twice, and makes one call within the site per target partition. A target's partition that lags or has no leader delays the later purges of the sender's partition.
- **Limit.** As for the deletion itself, a purge does not wait for a site that is unreachable and behind the trimmed log. If `declare-lost` leaves only that site, halfway through its snapshots, it lacks whole workflows too.
- **Why the simulator and `check` missed it.** Their declarations follow a cut of the whole site, so all partitions lag equally, and no invariant requires the effect of a message after a loss.
