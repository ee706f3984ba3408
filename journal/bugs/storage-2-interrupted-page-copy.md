# A kill during the copy of a lost page file left holes that counted as intact

- **Found by** a tester (a model), with `interrupted_page_copy_is_forgotten.py`.
- **Symptom.** A node without its page file was killed while it copied the pages. Its next start copied nothing. After the two other disks were replaced, 175 to 189 of 220 histories were lost.
- **Cause.** The mark of the loss was a row that nothing flushed. The only other evidence was the file's size, which the first write of a late page restored.
- **Fix.** `ReplicaRows.markPagesLost` flushes the store before the replica starts. [Checksum rows](storage-1-zeroed-page-spreads.md) are the second defence: a hole is no longer a valid page.
- **Sibling.** A replica that rebuilds a replaced store from its log kept `pages_synced_index`, so a crash in that replay would have skipped pages. It now lowers the index. No test reaches that window.
- **Rejected.** A mark in the hard state. The log syncs asynchronously, and replayed entries are durable already, so their pages would not wait for it.
- **Test.** `LostPageFileTest.copyStartsAgainAfterAKill`. All four seeds fail without the flush.
- **Cost.** One flush of an almost empty memtable for each damaged replica, at the start.
- **Why it was missed.** One test shortened a page file, and it had no second fault. The random tests and `check` never shortened one.
