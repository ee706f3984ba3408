# A node that met corrupt data during its start hung for ever

- **Found by** `anabranch check --scenario node-faults --seed 5`, in two runs on an overloaded machine.
- **Symptom.** A node had a corrupt table file, and was killed and restarted. It logged "Halting the node", and then neither repaired itself nor exited.
- **Cause,** from its log and the code. The first write failed while the node was still starting. The halt stopped the event loops, on which the binding of the ports
  waits, so `ServerSupervisor` never got to the repair.
- **Fix.** The start runs in a thread of its own. If it has not returned 30 s after a halt, the supervisor closes what it has opened and starts the repair.
- **Tests.** `StoreRepairIT.nodeThatReadsACorruptTableDuringItsStartRepairsItself` holds a real node's start at a breakpoint until it has read a corrupt table. It fails if the
  supervisor waits for the start. `ServerSupervisorTest` covers the wait alone.
- **Cost.** The abandoned thread stays blocked.
