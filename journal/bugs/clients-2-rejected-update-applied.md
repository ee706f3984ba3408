# clients-2: a rejected update was applied after a failover

- **Found by** an independent tester (a model), clients.
- **Symptom.** The caller got the validator's rejection. The admission had replicated and the rejection had not, so the new site delivered the update again, and the workflow accepted it.
- **Cause.** An admission is stored and replicated, and any site acted on it.
- **Fix.** The state keeps the failover version of the admission. When a workflow task starts under another version, the update is withdrawn unless its client has repeated it. An update that the old site accepted is re-injected, as before.
- **Format.** A rejection record without a failure is a withdrawal. It is written from format version 3.
- **Test.** `RepeatedUpdateTest.newSiteDeliversAnAdmittedUpdateOnlyIfItsClientRepeatsIt`.
- **Cost.** If only the acceptance is stranded, the wait for the result gets `UNAVAILABLE` until the old site returns or the client sends the update again.
