# clocks-7: forwarded writes bypassed the free-space check (fixed)

- **Found by** a model that filled the active site's disk, and addressed a standby with `forward-writes`.
- **Symptom.** The active site accepted about 55 starts of 256 KiB, and halted on its full disk. A full standby refused a start that it should have forwarded.
- **Cause.** The node that received a call checked the disks of its own site.
- **Fix.** The check has moved to `IntakeCheck` at the partition's leader, which every write passes. It runs after the handler, so the retry of a stored request is no longer refused.
- **Options.** A second check at the leader would have kept the false refusal at the standby.
- **Test.** `ForwardedFullDiskTest`.
- **Cost.** A refused call now reaches its leader, and can load its workflow.
- **Why it was missed.** `FullDiskTest` has one site, and no invariant forbids a write to a disk that has only its reserve.
