# Sites and nodes have a declared identity

**Problem.** A node inferred from its disk and its peers' silence whether it was founding a site, and whether its group was current. Three expected failures showed the limits:
isolated empty founders founded a second site, former voters replaced a site that had moved while isolated, and copies of dead nodes overrode a current replica.
Each earlier fix had added an inference: a founding delay, a list of past voters, its length in every Raft frame, and 32 former names in the directory.

**Decision.** These three rules replace all four.

| Rule | Cost |
| --- | --- |
| Only `site init` founds a site | One command for a new or lost site |
| The directory records each step of a change of metadata voters first | A round trip to the global leader per step: about 0.15 s in the simulator. An isolated site keeps its voters |
| A node ID is the founding ID, the name and a generation. The handshake refuses a removed one | A node that returns after its replicas were rebuilt copies them again. The hello lists each name that has had a removal |

| Rejected on paper | Reason |
| --- | --- |
| Record only the target voters | A copy from after the record can have voters that are disjoint from the target. With one record per step, their majorities intersect |
| A removed node needs a wipe, as in etcd | Every reboot that outlasts the dead-node timeout would need an operator |
| Any peer can make a removed node delete its replicas | One stray disk would erase a site that an operator has deliberately started from copies |
| Refuse the live process of a drained node too | It still serves clients, whose calls would fail. Its process ID is exempt |
| A site joins by command, so that the only site need not wait after a restart | A copy from before the command would write without a lease. The procedure now founds the new site first |

## What failed

- **A copy with a valid ID.** If two of three founders are removed, the third can have followed their second group. It now deletes each replica of which most voters are removed.
- **The deleted replica kept its vote floor,** which had the second group's higher term. It then voted for no current log. A diverged replica now keeps no floor.
- **A paused leader halted itself** in about 1 of 50 random seeds. It accepted its own heartbeat after it resumed, and took that for a second group. Only a leader with a recent quorum counts now.
- **That fix at first left the first 0.5 s of a session unconfirmed.** A second group in that state did not halt.

## What remains

- With one site, former members that reach no current one form a second group: `bugs/former-members-on-disk-copies.md`.
- From the code: such a group keeps its data only if it is running when it meets a current node. If it has stopped before, its nodes delete their replicas.
- A partition that moves between active nodes removes no ID. `bugs/copies-from-during-a-move.md` covers copies from during such a move.
