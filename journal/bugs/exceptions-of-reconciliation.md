# Contradictions and exceptions in the promises about reconciliation (C1 to C4, C10, C20, X4 to X7, X23, X25, X26, X32)

**Found by:** A model that listed the documents' promises. In each contradiction, the reference described the code and a summary omitted a case.

## Fixed in the code

| Row | Now |
| --- | --- |
| X25, children | A losing branch starts no child, so none has to be suspended ([K9](k9-replacement-repeats-signals.md)) |
| X7, in part | An update is not reported as dropped if its retry took effect ([h-4](h-4-retried-update-reported-as-dropped.md)), and it keeps its order ([branches-5](branches-5-reinjected-update-reordered.md)) |

## No fix is possible

In each of these, both sites have acknowledged something while they could not hear each other, and the two facts exclude each other.
Only synchronous replication avoids that, which `--durability multi-site` provides. The guarantees now state each case.

| Row | The two facts | Why the other choice is worse |
| --- | --- | --- |
| C1, X4 | A signal, and a close | Reopening a terminated or canceled run undoes an acknowledged request. Reopening one whose last task issued commands repeats them, and a parent cannot take back a result. The signal is stored on the winning branch, and an operator decides |
| C3, X6 | A signal-with-start, and a closed run that its reuse policy protects | The request itself forbids the second run. The signal reopens the run, or is late |
| C4, X7 | An update, cancellation or termination, and the end of its chain or a state that its validator rejects | Another chain is another workflow, and skipping the validator breaks the workflow's invariants. The old result came from state that has rolled back |
| X32 | A stranded start, and "already started" | If the refusal wrote nothing, the stranded start could win later, and the refused request would take effect. The stranded events are inside the lag window, their inputs are re-injected and their results salvaged |
| X23 | A deletion, and a write of a site that lacks it | The highest version wins. The other sites cannot list events that they have freed on request, and keeping them until every site returns would let a dead site fill their disks. They keep the inputs |
| X25, schedules | A scheduled start, and a pause, update or deletion at the new site | The new site cannot know of the stranded decision before it arrives. Otherwise the winner takes the same action, and adopts the run. Multi-site steps make scheduled starts wait for the confirmation |
| C20, X26 | A saved step, and a winner that schedules other steps first | Whether two steps with equal inputs are one side effect is a fact of the application: two equal charges can be two purchases. Salvage by input is how a namespace states it |
| C10, X26 | A local activity, and a winner without its workflow task | The worker runs it inside the task, before the server learns of it, and the protocol has no way to hand it a result. A reset is a request to run steps again |

## Limits

C2 and X5 are limits that protect the node. At 48 MiB of state an input stays pending and is retried, so it is delayed and not lost. A reopening
is a reset, which copies the history in one transition, and is refused above 16 MiB. The signal is then late, and can go to a new run.
