# An archive at an empty mount point

**Found** by a review of the first version, before any release. A mount point without its file system is an existing, empty directory. A partition without a
batch took it for a new archive, wrote its runs to the node's own disk, and let retention delete them. A read through such a node answered `NOT_FOUND`.

**Fix.** Setting the URL writes a marker object. A partition whose log is empty requires it, for writes and reads. A log with batches was already checked against the stored position.
The test is `ArchiveCasesTest.emptyStoreInPlaceOfTheArchiveGetsNoRunAndAnswersNoRead`.
