# storage-4: a killed node with a large heap was never attested

- **Found by** an independent tester (a model), storage.
- **Symptom.** With one node down, SIGKILL and restart of a node with a resident heap of 6 GiB stopped the site until the first node returned.
- **Cause.** Its sockets closed after more than 800 ms, when the witness's observation had lapsed.
- **Fix.** The case no longer depends on a witness or on timing: the node that is down has been excluded. See `storage-2-copy-of-stopped-node.md`.
- **Test.** `OldDiskTest.resumesWithAnyDiskWhileAnotherNodeIsAbsent`, in which no connection closes.
- **Cost.** That of storage-2.
