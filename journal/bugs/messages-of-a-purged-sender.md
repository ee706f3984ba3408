# Confirmed messages that the scan after a loss missed (K6)

- **Found by** a model, from the code of [the scan](standby-backup-without-a-scan.md). None of the triggers had a test.
- **Symptom.** After a restore or `declare-lost`, a target lacks a confirmed message, and its sender does not repeat it.

| Trigger | State |
| --- | --- |
| Wall clocks of one site differ by over an hour | Ended by [the median clock](clocks-3-timers-wait-for-a-future-timestamp.md) |
| The namespace moved to its only site before its last 200 failovers | Fixed: a full list counts as a move (`FailoverEditorTest`). Such a namespace is scanned once after a loss |
| The sender's history is purged | Open: `PendingChildCheckTest.signalsOfDeletedSendersArriveAfterADeclaration` is expected to fail |

A partition purges a deleted sender once every site has that partition's deletion. The target's partition at a standby can still lack the effect, and the purge removes the only other copy of the message.
With purges disabled, the test passes: the scan also repeats the messages of a deleted run. So only a condition for the purge is missing. None of these was built:

| Condition | Cost |
| --- | --- |
| The settlement barrier of tombstones has passed | Deleted payloads stay for 12 hours, and for as long as a site is down |
| All local partitions are complete through the deletion's time, and no scan is due | Each node polls every partition while any purge is pending, and one partition without a leader stops all purges of the site |
| The same, for the time of the workflow's last confirmed message | Only senders wait, and a poll stays valid for the length of the retention. The head needs that time. This is the next step |
