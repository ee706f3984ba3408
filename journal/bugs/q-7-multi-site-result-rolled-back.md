# q-7: a client got a multi-site result that then rolled back

- **Found by** an independent tester (a model), SDKs and branches. An earlier tester saw it for a workflow's result.
- **Symptom.** Under lag, the client of a marked standalone activity got its result at once, while the worker's report waited. After a failover the step ran again, with another result.
- **Cause.** Only writes and updates waited for a confirmation. A read of a result at the active site did not.
- **Fix.** `BranchVerifier` withholds the result or history of a closed run until it is confirmed, if the run is a marked standalone activity or its namespace is multi-site.
- **Test.** `MultiSiteResultTest`.
- **Cost.** One round trip for such a result. Without a current standby the read fails with `UNAVAILABLE`.
