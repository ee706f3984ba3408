# H13: one quarantined workflow retains every tombstone of its namespace (kept)

- **Found by** a model that read the journal.
- **Symptom.** While a workflow is quarantined or a partition has no leader, no tombstone of the namespace is reclaimed.
- **Cause.** `SettlementBarrier` waits until every partition has reconciled.
- **Why it stays.** An unreconciled branch can hold a message or a child start for any workflow ID, and only that ID's tombstone recognizes the repetition. The
  branch of a quarantined workflow cannot be folded, and that of a partition without a leader cannot be read, so the affected IDs are unknown. Reclaiming
  regardless delivered messages twice ([messages between workflows](../messages-between-workflows.md#tombstones-and-the-other-partitions)).
- **Effect.** Tombstones have no payloads. Nothing is blocked, both states raise an alert, and reclamation resumes when they end.
