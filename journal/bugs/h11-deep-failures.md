# A failure with over 80 causes made its task repeat

- **Found by** a code review (a model).
- **Symptom.** The report was refused, so the task timed out and ran again.
- **Cause.** Protobuf parses 100 levels and the server's wrappers need 20, so deeper requests were refused.
- **Fix.** `FailureTruncation` rewrites such a request without recursion over the chain. It keeps about 70 outer causes, a note and the root cause.
- **Tests.** `GrpcListenerTest.shortensAFailureThatIsTooDeepToStore` and `RequestLimitsTest.shortensAnUpdateOutcomeThatIsTooDeepToStore`. They replace two tests that expected the refusal.
