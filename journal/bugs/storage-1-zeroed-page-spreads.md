# One zeroed block on the leader destroyed a history on all replicas, and passed `backup verify`

- **Found by** a tester (a model), with `zeroed_page_spreads_to_all_replicas.py` (storage-1) and `backup_copies_zeroed_page.py` (storage-5).
- **Symptom.** The last page of a block read as zeros on the leader. The next packing wrote those zeros, followed by a new frame, over the intact pages of both peers. A backup copied such a page without an error.
- **Cause.** A page vouched for itself. Zeros and every earlier version of the page passed its checksum. Only the frames showed the damage, and only one of five readers checked them.
- **Fix.** The entry that writes a page also writes a row with its CRC32C (`PageChecksums`). `CheckedPages` is the only result of a read, and its constructor takes those rows, so queries, packing, copies, repairs, backups and the scrub all compare.
  `backup create` and `backup verify` also check the frames of every block (`BlockVerifier`).
- **Format version 4.** `ChecksumBackfill` checks each old block's frames, and then writes its rows. It ends with a row that says that all other pages have zeros. Until then a failed frame makes the repair try combinations of the replicas' pages (`PageCandidates`).
  The first version tried up to 65,536 in a fixed order, which stalled the loop for seconds and could miss an intact peer, as a tester (a model) noticed. Each source's whole range now comes first, and zeros last (`PageCandidatesTest`).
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
- **Cost.** Measured with a real store of 5 million checksum rows (20 GB of pages) and 256 MiB of memory, on four shared cores, two or three runs each:

| Work | CPU | Bytes |
| --- | --- | --- |
| The leader writes a page | 0.4 to 0.7 µs | 12 in the log |
| A replica stores its row, with flushes and compactions | 1.7 µs | 14 on disk, 0.35% of the page |
| A read of 1, 2 or 4 pages, by lookups | 8 to 13, 13 to 16, 24 to 32 µs | |
| A read of 16 pages, by one scan; by lookups | 30 to 36; 72 to 80 µs | |

  At the bound of [one page per step](../history-blocks.md), that computes to 6 µs and 12 bytes of log per step and site, beside about 1,100 µs. Packing now reads its whole open block, and a step that misses the disk cache pays up to 36 µs for each block.
  A store whose checksum rows are not cached adds a disk read per block. No end-to-end benchmark was run.
- **Tests.** `PageDamageTest`, `PackedReleaseIT` on data and backups that release 0.4.0 wrote, `PageFaults` in the random simulator, and `check --fault damaged_pages`, which has no unreadable pages.
- **Why it was missed.** Every injected fault flipped a bit, which the page's own checksum detects. A comparison of replicas cannot see damage that has spread to all of them.
