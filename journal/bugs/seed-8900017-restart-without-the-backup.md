# Seed 8900017: the simulator started a restored node without its backup

- **Found by** the simulator, in 30 new seeds. It was a defect of the simulator.
- **Symptom.** After the restore of two sites, one site stayed empty, and a workflow was still open 3 minutes after healing.
- **Cause.** A graceful stop schedules its node's restart, which outlasts the other faults. It fired between the wipe and the restore, and started the node without `--restore-from`.
  The other two nodes then waited for it, [as they must](backup-7-node-without-backup.md).
- **Fix.** `SiteRestores` keeps the wiped nodes off until it starts them from the backup, as the runbook's operator does. No invariant, limit or fault changed.
- **Test.** The seed, in `regression-seeds.csv`.
- **Cost.** None.
