# Replicated page files

**Problem.** Each step's history passes through every level of RocksDB: 57 KB were written per step at 18 GB (`large-store.md`). A model predicts 9 KB if histories are updated in place.
This entry covers the layer that replicates such pages. No service uses it yet, and its speed has not been measured.

| Decision | Rejected on paper | Reason |
| --- | --- | --- |
| Each page has a checksum, so it holds 4,092 bytes | Only the service's checksums | Followers and copies cannot check those, so a copy would spread a leader's corrupt page |
| A write waits in memory for older queries | The service delays reuse, and repeats a read that overlaps a write | Every reader would need that logic |
| A backup preserves old pages in a temporary file | The same wait | A backup can take hours |
| A start replays pages up to the applied entry | Rewinding the applied entry | The rows would be no state until the replay ends |
| A replica whose rows are ahead of its log copies all pages | Applying only entries that are synced locally | Every commit would wait for the leader's own disk |
| A copy skips pages that the log has written since the request | Pausing the applier, as the copy of rows does | That allows one chunk in flight. The repair of a leader needs the same rule |

## What each rule prevents

`RandomFaultTest.keepsAcknowledgedPages`, 45 seeds, with one rule removed:

| Removed | Failed seeds |
| --- | --- |
| The sync of the page files in a checkpoint | 45 |
| The replay at the start | 30 |
| The copy after the log has lost an applied entry | 1 |
| The skipping of overwritten pages in a copy | 0, so `PageFaultTest` has a case with delayed chunks |
| The wait for the local log's sync | 0 |

The last result contradicts the abstract model, which had no Raft. A written page is committed, so every later leader sends its entry again. The wait stays for the case that a majority has lost data,
and `PageFaultTest.leaderWritesNoPageBeforeItsOwnLogHasTheEntry` fails without it.

## Wrong guesses

- **A copy must wait for the newest entry of its chunks,** as that of rows does. Seeds 42 and 70 deadlocked: the next leader could commit that entry only with the copying replica. Pages that are ahead of the rows are harmless, so the wait is gone.
- **Seeds 222 and 291 fail because a repair gives up.** The test was wrong, also in seed 502: more than 200 links committed without an acknowledgement, and it had the hashes of the last 200 only. It now follows each link's parents.
- **A missing page file shows as corrupt pages.** A page beyond the end has zeros, which are valid, so a copy would have spread them. A checkpoint now records the file's size.

## What remains

- Each run of pages takes one system call, and files grow page by page. Linux AIO and `fallocate` are untried.
- A copy has a fixed rate, and starts again after a restart of its receiver. Comparing checksums would let it omit unchanged pages.
- A full disk halts the node. Nothing is lost, but nothing is refused earlier either.
