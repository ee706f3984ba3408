# A compressed request without a credential blocked the listener

- **Found by** an independent tester (a model), review.
- **Symptom.** A gzip body of 4 MB that inflates to 4 GiB held a gRPC loop for 7 s, at a node that requires API keys.
- **Cause.** `RequestFrame` inflated the whole request to name its size in the refusal, before authentication.
- **Fix.** Inflation stops at the limit, and the refusal takes the size from the gzip trailer. That alone leaves 4 MiB of work for
  each 4 KB sent, so a request over 64 KiB, or one that misstates its size, is now authenticated before it is inflated. A request
  that waited for memory is inflated on a gRPC loop, and no longer on the thread that released the memory.
- **Tests.** `GzipDecompressorTest.stopsInflatingAtTheRequestLimit` and `leavesARequestThatUnderstatesItsSizeCompressed`;
  `GrpcListenerTest.checksTheHeadersBeforeItInflatesARequest` and `requestThatWaitedForMemoryIsNotInflatedByTheThreadThatReleasesIt`.
- **Cost.** A second lookup in the cache of credentials for each request over 8 KiB.
