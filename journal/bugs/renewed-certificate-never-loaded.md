# A certificate that was installed before its validity was never loaded

- **Found by** an independent tester (a model), clients.
- **Symptom.** A renewed certificate whose validity began 5 s later was refused once. The node served the old one past its expiry.
- **Cause.** `FileReloader` stored the files' digest before the load had succeeded.
- **Fix.** It stores the digest after the load, so a refused load is repeated.
- **Test.** `FileReloaderTest`. The tester's script passes.
- **Cost.** A bad file logs a warning every 2 s until it is corrected.
