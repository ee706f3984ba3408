# A new store at the same URL got no stored run, and retention deleted them

**Found by** a tester (a model) of the operator's tools, on real processes.

**Symptom.** After `--archive ''`, an emptied store and the same URL again, retention deleted 10 of 10 closed runs that the archive lacked.

**Cause.** A row's mark and the partition's position named only the URL, and retention trusted a mark of any age.

**Fix.**

- The marker object has a random ID, which the namespace's settings repeat. Marks and positions belong to the ID. Each upload, round and read checks the marker.
- Setting the current URL again only checks the marker, so it cannot begin a new archive on an empty mount point. Setting a new one also tests a read, and a read of a missing key.
- A mark names its batch. Before a deletion, `ArchiveVerifier` reads the run back, and compares its checksum, close time, status and event count. A damaged copy clears the mark, so the run is uploaded again.
- An archive of 0.4.0 has no ID and keeps the URL as its identity. Its marks name no batch, so each site reads the manifests of its stored runs once more.

**Options.** An ID alone does not notice a lost or damaged batch. A search through the index for each deletion costs up to 60 reads. Checking only the manifest misses a truncated batch.
A run that an intact batch no longer has counts as removed by `archive remove`, because an upload after a restore would undo the erasure.

**Wrong guess.** While the follower was behind, the first version answered "not archived". The sweep then passed the row and returned after 10 minutes. It now gets `UNAVAILABLE`, and retries at the next sweep.

**Tests.** `ArchiveLossTest`: `newStoreAtTheSameUrlGetsAllStoredRuns`, `currentUrlCannotBeSetOnAnEmptyMountPoint`, `storeWithAnotherIdGetsNoRunAndAnswersNoRead`, `damagedRunIsArchivedAgainBeforeItsDeletion`.

**Cost.** Retention downloads each run once, in reads of 1 MiB that count as evidence for 2 s, and waits while the store fails, also for runs that are archived. Format version 5 adds the ID, the longer mark and two fields of the position.

**Why the simulator and `check` missed it.** The random runs had no archive, and the store of the archive's tests never lost an object after its upload. `check` has no archive.
`ArchiveFaults` now adds one to some seeds, and requires that every expired run is readable with its winning history. `StableHistoryInvariant` had to learn that a lagging site reads a run from the archive before it has received it.
