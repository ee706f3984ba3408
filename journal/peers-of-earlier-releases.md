# No code for peers of 0.1.0 and 0.2.0

**Problem.** About 78 checks of the format version, and several classes, served sites of these releases during an upgrade. Two wrong answers in such a
mix had no fix, because the old site caused them.

**Decision.** The handshake refuses them. Their upgrade goes by way of 0.3.0, or with all sites stopped.

Their data has a stored format version below 3. Raising it with a commit would leave a time in which nodes decide under the old version, and so would
need every check. Instead the empty directory has version 3, and a delta can only raise it.

## The old fixtures were too clean

They were written after reconciliation. `FixtureWriter` now also writes, with each release, an archive with four pending inputs and an orphan. The
winning site dies before the tail arrives, so nothing re-injects them. Its first run showed that an orphan of 0.1.0 dispatched its activity: that
release stored no suspension, and the deleted code had derived one before each task.

| Attempt | Result |
| --- | --- |
| Find the parents through rollback records | Passed on data directories, failed on all three backups. The records are local to a site, and the active site had been filled by replication |
| Terminate the orphans | Discards work that the parent can still adopt |
| Scan when a site becomes active | Not built: it would read every workflow just after a failover |
| **Find them in the one-time scan and in replicated states, keep a row, and suspend them when active** | Passes. An orphan can get tasks until the scan reaches its parent |

## The upgrade check is a client

It must run before the upgrade, so it uses only calls that every release serves. It warned of rolled-back steps until
[their keys were derived](bugs/ac-4-step-of-an-earlier-format-not-salvaged.md).
