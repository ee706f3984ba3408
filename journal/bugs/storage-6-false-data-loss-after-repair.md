# A successful repair of a page was reported as `DATA_LOSS`

- **Found by** a tester (a model), with `backup_under_load_cannot_use_repaired_page.py` (storage-6) and `unreadable_page_reported_as_data_loss.py` (storage-7).
- **Symptom.** Backups under load, and reads of a page with a bad sector, failed with "also on another replica". Both peers had the page.
- **Causes.** The repaired page had the index of the last page write, so an earlier snapshot ignored it. An `EIO` escaped before the read applied the queued pages. And any second failure was blamed on a peer.
- **Fix.** A repaired page is queued for every reader, unless a write of that page is queued already. An unreadable page is one more corrupt page, which the queue can replace.
  `DATA_LOSS` needs an answer from every peer and a search of the local log. A page that is damaged again is repaired again, up to eight times, and then the query fails with `UNAVAILABLE`.
- **The tester's leads.** A peer sends only pages that match its checksum rows, so holes on one peer no longer end a repair. A follower waits until its rows have reached the peer's last page write.
- **Tests.** `PageFaultTest`: `snapshotGetsAPageThatIsRepairedAfterLaterWrites`, `leaderRepairsAnUnreadablePageForItsFirstRead` and `repairWaitsForTheOnlyPeerThatHasThePage`.
- **Cost.** After a failed read of several pages, they are read one by one. A backup whose corrupt page is overwritten before its repair fails with `ABORTED`, because no peer has that version either.
- **Why it was missed.** The virtual disk could not fail a read, and no test damaged a page during a backup. `PageFaults` now does both.
