# q-8: a JWT over 8 KB closed the connection

- **Found by** an independent tester (a model), limits and access.
- **Symptom.** A token with permissions in 220 namespaces got HTTP 431 or a closed connection.
- **Cause.** The authenticator allows 16 KiB, but the listener kept gRPC's default of 8 KiB for all headers.
- **Fix.** The listener allows 24 KiB. A longer credential's refusal names the limit.
- **Test.** `GrpcListenerTest.acceptsTheLongestCredential`.
- **Cost.** An open call can hold 16 KiB more.
