# One zeroed block on the leader destroyed a history on all replicas, and passed `backup verify`

- **Found by** a tester (a model), with `zeroed_page_spreads_to_all_replicas.py` (storage-1) and `backup_copies_zeroed_page.py` (storage-5).
- **Symptom.** The last page of a block read as zeros on the leader. The next packing wrote those zeros, followed by a new frame, over the intact pages of both peers. A backup copied such a page without an error.
- **Cause.** A page vouched for itself. Zeros and every earlier version of the page passed its checksum. Only the frames showed the damage, and only one of five readers checked them.
- **Fix.** The entry that writes a page also writes a row with its CRC32C (`PageChecksums`). `CheckedPages` is the only result of a read, and its constructor takes those rows, so queries, packing, copies, repairs, backups and the scrub all compare.
  `backup create` and `backup verify` also check the frames of every block (`BlockVerifier`).
- **Format version 4.** `ChecksumBackfill` checks each old block's frames, and then writes its rows. It ends with a row that says that all other pages have zeros. Until then a failed frame makes the repair try combinations of the replicas' pages (`PageCandidates`).
  A block that no combination repairs is logged with its workflow by each new leader, and fails the check of a backup. Only before the backfill reaches a block can a copy still take its zeroed page from the leader.

| Option | Why not |
| --- | --- |
| Refusing zeros | A lost write leaves an old page with a valid checksum |
| The checksum in the `HistoryBlock` row, which would save the lookups | Copies, the scrub and backups go by page index, and would need a reverse index into the service's rows |
| Each replica derives the row when it applies a page write | At an upgrade, replicas have applied different prefixes of the old log, so their rows would differ |
| One row for 16 pages | A write would depend on the stored value, and a copy of rows relies on blind writes |
| The backfill marks a damaged block as lost | A peer that is still copying is no source, so that verdict can be premature |

- **What the check uncovered.** After a restart, a file can have the pages of entries that the rows lack, which now looks like damage. A leader that cannot commit without a copying member would wait for a repair forever.
  The scrub and the copy therefore skip pages that an unapplied entry of the local log writes (`LoggedPages`). A page that was lost everywhere also stopped every copy of its partition; a copy now omits it.
- **Tests.** `PageDamageTest`, `PackedReleaseIT` on data and backups that release 0.4.0 wrote, and `PageFaults` in the random simulator.
- **Why it was missed.** Every injected fault flipped a bit, which the page's own checksum detects. A comparison of replicas cannot see damage that has spread to all of them.
