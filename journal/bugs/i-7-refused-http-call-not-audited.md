# An HTTP call with a wrong credential left no audit record

- **Found by** an independent tester (a model), clients.
- **Symptom.** Calls to the console's API with a wrong key got 401, and the audit log had nothing.
- **Cause.** `HttpListener` authenticated before `AccessFilter`, which alone wrote refusals.
- **Fix.** The listener writes to the same log, under the same rate limit, with the path sanitized.
- **Test.** `ClientAccessIT.auditsARefusedHttpCallOnOneLine`.
- **Cost.** None.
