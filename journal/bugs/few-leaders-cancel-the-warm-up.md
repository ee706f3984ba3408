# Three leaders cancelled a restarted node's warm-up

- **Found by** a model's [run on 3 x 30 machines](../full-size-run-0.5.0.md#what-it-found). A restarted node had 27 leaders before its code was compiled, and steps took up to 25 s.
- **Cause, inferred:** the rule for the restart of a whole site skipped the warm-up of a node that led any partition. This one led 3 of its share of 17 when it became ready.
- **Fix:** it takes half of the share. A node with fewer hands them over and warms up.
- **Test:** `WarmUpLeaderShareTest` checks only the rule. How the node got those leaders was not traced, and the run was not repeated.
- **Cost:** after the restart of a whole site under load, a node that has won few elections becomes ready up to 90 s later.
- **Why the simulator missed it:** it has no compiler.
