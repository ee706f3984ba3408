# An interrupted S3 listing gave NOT_FOUND

**Found by** a tester (a model) of the operator's tools, with an S3 server that closes the connection within the headers.

**Cause.** The JDK's HTTP client reports such a response as status 200 with an empty body. The SDK parsed it as an empty listing, and the listing was the archive's extent.

**Fix.** A listing needs `IsTruncated`, and an empty object needs `Content-Length`. Otherwise the call fails with `UNAVAILABLE`. The extent [no longer rests on a listing](operator-4-missing-last-batch.md).

**Test.** `S3FaultTest.responseThatEndsWithinItsHeadersIsNotAnEmptyResult`. The fix costs nothing.

**Why the simulator and `check` missed it.** Neither uses the S3 client. The simulator's store now returns empty listings at times.
