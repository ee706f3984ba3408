# `node add` succeeded for a node that was not running

- **Found by** a tester (a model), with `node_add_succeeds_for_dead_node.py`.
- **Cause.** The command waited only for an unknown name, and then for the end of all moves. A dead node is known, and nothing moves to it.
- **Fix.** It repeats the request until the node is live, fails after `--join-timeout`, and checks again after the moves. `--no-wait` still returns at once.
- **Test.** `NodeCommandTest.addFailsForAKnownNodeThatIsNotRunning`. Earlier tests added only running or unknown nodes.
