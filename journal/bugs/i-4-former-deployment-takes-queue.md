# A change of a ramp gave a task queue back to its former deployment

- **Found by:** an independent tester (a model), clients
- **Cause:** The deployment whose routing had changed last set both the current and the ramping version of a shared queue.
- **Fix:** As in Temporal, each of the two follows its own latest change. The times of those changes rise within a namespace.
- **Test:** `TaskRoutingBuilderTest`, the two cases that start with `later`
- **Cost:** A ramp of the former deployment lasts until it is deleted, as in Temporal.
