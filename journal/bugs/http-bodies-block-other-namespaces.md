# One namespace's HTTP request bodies blocked those of every other namespace

- **Found by** a developer (a model), who [divided the other bounds](one-namespace-blocks-all-waits.md).
- **Symptom.** One namespace held 64 incomplete bodies of 1 MiB. For up to 30 s, the node answered 429 to every body over 16 KiB, of any namespace.
- **Cause.** `HttpCapacity` had one counter of body bytes for all namespaces.
- **Fix.** The counter is a `NamespaceShares`, by the namespace in the URL. A namespace keeps the limit of 64 MiB, and the capacity is 80 MiB. `NamespaceShares` ignores an amount of 0, which would leave an entry for every name that a URL has had.
- **Limit.** The body is read before the API checks the caller's role, so an authenticated caller can fill the share of any namespace that it names.
- **Test.** `HttpConnectionTest.bodiesOfOneNamespaceLeaveCapacityForAnother` failed before. The limit in the refusal now depends on the free capacity, so `ProtocolLimitsIT.limitsIncompleteHttpBodies` checks the held bytes instead.
- **Cost.** Up to 16 MiB more memory, and a map update per received chunk; not measured. **Why the simulator missed it.** It has no HTTP listener.
