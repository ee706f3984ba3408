# Two invariants took a re-injected delivery for a violation

- **Found by** the simulator: seeds 4200365, 4200766 and 4203481, at d31ec17b.
- **What happened.** An operator delivered a late signal, a failover rolled that delivery back, and it was re-injected, as promise 3 requires.

| Invariant | Reported | Why that is wrong |
| --- | --- | --- |
| `FinalRefusalInvariant` | A refused signal is applied | It exempted a delivery, but not the re-injection of one |
| `StoppedWorkflowInvariant` | A signal from before a deletion reopens a run | The operator had delivered it to an open run after that deletion. The run had then completed on the winning branch, without a further stop |

- **Change.** Both follow the input's origin. Only a transition that is its own origin, and that a recorded call can have caused, counts as a delivery. A reviewer (a model) asked for that call. The delivery must open no run, and a stop after the delivery still forbids the reopening. The server is unchanged.
- **Test.** The seeds pass on d31ec17b with this change. No fixed test covers the two exemptions.
