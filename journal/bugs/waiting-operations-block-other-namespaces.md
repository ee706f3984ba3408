# One namespace's waiting operations blocked a partition for all others

- **Found by** a developer (a model), with the first test of that limit. It ran in the simulator, not on real processes.
- **Symptom.** 65,536 reads waited for eight stalled loads. The partition then refused a signal to a cached workflow of another namespace.
- **Cause.** `OperationQueues` had one counter for all namespaces. The [earlier fix](one-namespace-blocks-all-waits.md) of such counters had left it out.
- **Fix.** `NamespaceShares` divides it, as it divides a partition's queries and waiters.
- **Test.** `WaitingOperationsTest.limitsOperationsOfOnePartitionAndServesAnotherNamespace` failed before.
- **Cost.** Two map updates per operation instead of two additions; not measured. Several namespaces together can queue a quarter more. The refusal's cause is `CONCURRENT_LIMIT` instead of `SYSTEM_OVERLOADED`.
- **Why the checks missed it.** One node admits at most 32,000 calls of a namespace, and the tests of the limits have one node per site. The simulator's random load reaches no limit.
