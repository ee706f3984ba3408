# Upgrading a released format

## Problem

Release 0.1.0 had one format and no way to change it. Its handshake refused every other version. It
also hid what it did not understand: an unknown directory command reported success, an unknown filter
matched every run, and an unknown log record or peer message was skipped. Protobuf causes the first
three, because it parses an unknown member of a oneof as "not set".

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Unit of the upgrade | Node by node, or site by site | Site by site. Raft entries are row writes, so a mixed site would have to keep writing version 1 rows. The cost: a deployment of one site stops once. |
| Where peers state their versions | The preamble, or the hello | The hello. 0.1.0 closes a connection with another preamble version, but ignores a new hello field. |
| Who raises the deployment's version | An operator, or the global leader | The leader, which asks every member every 2 s. A forgotten command would leave the fixes that need version 2 off. The cost: no way back after the last site. |
| An old node after the raise | Accept it, or refuse it | Refuse it, on open connections too. It would skip what it cannot read. |

Only the chosen options were built.

The version is a field of the directory's delta. A 0.1.0 node drops that field when it relays a
delta. That is harmless, because the field exceeds 1 only once no such node is a member.

## Evidence

`anabranch check --scenario upgrade --load 15`, with nine nodes and the load on three shared cores,
passed every rule: 2,454 saved steps, 1,776 signals, 43 rollbacks before the upgrade. The longest
write was 1.9 s, 0.8 s and 0.7 s during the three site upgrades, and 1.1 s in the graceful failover.

`PreviousReleaseIT` opens `tools/src/test/fixtures/release-0.1.0.zip`, which `FixtureWriter` wrote
with 0.1.0 servers. The expected values are the responses of 0.1.0 itself. A fork needs several
sites, so the fixture has three. The first archive had 19 MB, because RocksDB unpacks its native
library into the store's directory. Without it, the archive has 0.3 MB.

## Wrong answers while the versions are mixed

At first every fix that needed version 2 waited for the last site. Three no longer do (`UpgradeHistoryCasesTest`, `UpgradeOrphanScenarioTest`).

| Fault | Fix at an upgraded site |
| --- | --- |
| A worker fetches the history of a sticky task at a 0.1.0 standby, which returns a losing branch | A run that predates a lossy failover gets full histories until every site stores a transition of it at the current version |
| A 0.1.0 site activates without a fence, so what two sites store can lose | A standby also requires that every site stores the transition, and that it knows the last activation |
| An orphan runs on | See below |

| Option for orphans | Result |
| --- | --- |
| Hide the suspension in a record that 0.1.0 ignores | That site's heads and checkpoints differ from the fold after its upgrade |
| Terminate the orphan at once | 0.1.0 derives the same message ID, so the winner adopts a terminated child |
| Send the commands when the version rises | Orphans run until then, and version 1 has no record of abandoned descendants |
| **The child asks its ancestors before it starts a task** | Chosen. It stores nothing, and covers losses that 0.1.0 recorded |

Only the last was built. A chain that began under version 1 keeps asking after the upgrade, if it predates a lossy failover. That costs
one call inside the site per ancestor and task, and an answer is valid for 200 ms. A descendant of a terminated orphan ends at its next task.
The termination that a parent sends under version 1 at first lacked the orphan's identity, so `REJECT_DUPLICATE` refused the next child.

Version 1 has no record of a schedule's start, but the memo with its progress lists the starting actions. A scheduled workflow asks its
schedule in the same way, and `ScheduledRunCheck` compares the memos of the branches (`UpgradeScheduleOrphanTest`). Writing the version 2 receipt
instead would not cover the starts of 0.1.0. If the evidence is purged, the workflow runs. So does that of a trigger or a backfill:
only version 2 buffers a lost trigger again, so a termination would lose an acknowledged request. It can then overlap another.

## Format version 3

Release 0.2.0 wrote format version 2 and printed 0.1.0 as its version. `PreviousReleaseIT` has a fixture of each earlier release. Both
were written again by that release's servers, with a late signal and an open child added.
