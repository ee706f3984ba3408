# A node that met corrupt data during its start hung for ever

- **Found by** `anabranch check --scenario node-faults --seed 5`, in two runs on an overloaded machine.
- **Symptom.** A node had a corrupt table file, and was killed and restarted. It logged "Halting the node", and then neither repaired itself nor exited.
- **Cause,** from its log and the code. The first write failed while the node was still starting. The halt stopped the event loops, on which the binding of the ports
  waits, so `ServerSupervisor` never got to the repair.
- **Fix.** The start runs in a thread of its own. If it has not returned 30 s after a halt, the supervisor closes what it has opened and starts the repair.
- **Test.** `ServerSupervisorTest`, for the wait alone. No test forces the race on a real process. CI runs that seed.
- **Cost.** The abandoned thread stays blocked.
