# review-3: a snapshot page of tombstones has no size limit

- **Found by:** an independent tester (a model), review.
- **Showed as:** the receiver refused a page of 278 MB, each retry built it again, and the site never joined.
- **Cause:** `NamespaceSnapshotReader` counted the stored row, and not the input IDs and state that it adds to a purge boundary.
- **Fix:** it counts both. A failed transfer is now logged as a warning, with its cause.
- **Test:** `TombstoneCasesTest.snapshotPagesOfTombstonesAreBoundedInBytes`.
- **Cost:** none.
