# sites-6: an update at a stale site succeeds without effect

- **Found by:** an independent tester (a model), sites.
- **Showed as:** `temporal operator namespace update` at an isolated site reported success, and the old retention stayed.
- **Cause:** `UpdateNamespace` compared the request with the node's cached record, and returned if they were equal.
- **Fix:** it reads the directory linearizably first. That covers the settings, the clusters and the promotion.
- **Test:** `DirectoryCommandTest.updateAtAStaleSiteIsNotAcknowledgedWithoutEffect`.
- **Cost:** two more round trips to the global leader per call.
